package io.cinnabar.examples.ledger;

import static io.cinnabar.examples.ledger.LedgerOperation.TREASURY;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.deduplication.DeduplicatingStateMachine;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;

/** A bank ledger. The engine adds parallel execution, checkpoints and recovery; the decorator adds safe retries. */
public final class LedgerStateMachine implements StateMachine {
    private LedgerStateMachine() {}

    public static StateMachine create() {
        return new DeduplicatingStateMachine(new LedgerStateMachine());
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        int keyCount = Envelope.getKeyCount(array, offset);
        if (isCommand) {
            int bodyLength = offset + Envelope.getLength(array, offset) - Envelope.getCommandBodyOffset(array, offset);
            if (keyCount != 2 || bodyLength != Long.BYTES || getAmount(array, offset) <= 0) {
                throw new MalformedMessageException("a transfer needs two accounts and a positive amount");
            }
        }
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return Envelope.getSegmentKey(array, offset, 0) == TREASURY;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        Segment source = context.getSegment(0);
        Segment target = context.getSegment(1);
        long amount = getAmount(array, offset);
        // The balances add up to zero, so this bound on the treasury keeps every balance from overflowing.
        long minBalance = source.getKey() == TREASURY ? -Long.MAX_VALUE : 0;
        boolean hasFunds = getBalance(source) >= minBalance + amount;
        if (hasFunds) {
            setBalance(source, getBalance(source) - amount);
            setBalance(target, getBalance(target) + amount);
        }
        result.writeBoolean(hasFunds);
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        long sum = 0;
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            sum += getBalance(context.getSegment(keyIndex));
        }
        result.writeLong(sum);
    }

    private static long getAmount(byte[] array, int offset) {
        return Bytes.getLong(array, Envelope.getCommandBodyOffset(array, offset));
    }

    /** An account's root block holds its balance. An account that has never had money has no root. */
    private static long getBalance(Segment account) {
        return account.getRoot() == Image.NULL ? 0 : account.getImage().getLong(account.getRoot());
    }

    private static void setBalance(Segment account, long balance) {
        if (account.getRoot() == Image.NULL) {
            account.setRoot(account.getImage().allocate(Long.BYTES));
        }
        account.getImage().putLong(account.getRoot(), balance);
    }
}
