package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Command;
import java.util.function.UnaryOperator;

/** Replaces the details of any command that has some. */
final class CommandDetails {
    private CommandDetails() {}

    /** Returns {@code command} itself if its details are absent or empty. */
    static Command<?> replaceDetails(Command<?> command, UnaryOperator<byte[]> replacer) {
        if (command instanceof Command.Buy buy && buy.details().length > 0) {
            return new Command.Buy(buy.id(), buy.lines(), replacer.apply(buy.details()));
        }
        if (command instanceof Command.Purchase purchase && purchase.details().length > 0) {
            return new Command.Purchase(
                    purchase.reference(), purchase.expectedVersion(), replacer.apply(purchase.details()));
        }
        if (command instanceof Command.Exchange exchange
                && exchange.details() != null
                && exchange.details().length > 0) {
            return new Command.Exchange(
                    exchange.reference(),
                    exchange.expectedVersion(),
                    exchange.lineNumbers(),
                    exchange.lines(),
                    replacer.apply(exchange.details()));
        }
        if (command instanceof Command.Amend amend && amend.details() != null && amend.details().length > 0) {
            return new Command.Amend(
                    amend.reference(),
                    amend.expectedVersion(),
                    amend.lineNumbers(),
                    amend.lines(),
                    replacer.apply(amend.details()));
        }
        if (command instanceof Command.ExchangeForHold exchange
                && exchange.details() != null
                && exchange.details().length > 0) {
            return new Command.ExchangeForHold(
                    exchange.reference(),
                    exchange.expectedVersion(),
                    exchange.lineNumbers(),
                    exchange.hold(),
                    exchange.expectedHoldVersion(),
                    replacer.apply(exchange.details()));
        }
        return command;
    }
}
