package io.cinnabar.examples.ledger;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;

/** The requests of the ledger. An account is a segment whose key is the account number. */
public sealed interface LedgerOperation<R> extends Operation<R> {
    /** The account that money enters the ledger from, and the only one whose balance may be negative. */
    long TREASURY = 0;

    /** Moves {@code amount} between two accounts. The result is false, and nothing moves, if the funds are missing. */
    record Transfer(long source, long target, long amount) implements LedgerOperation<Boolean> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 2);
            Envelope.writeKey(writer, source, Envelope.ALL_PARTS);
            Envelope.writeKey(writer, target, Envelope.ALL_PARTS);
            Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
            Envelope.end(writer.writeLong(amount), offset);
        }

        @Override
        public Boolean decodeResult(ByteReader reader) {
            return reader.readBoolean();
        }
    }

    /** Adds up the balances of some accounts at one position of the log. */
    record SumBalances(long... accounts) implements LedgerOperation<Long> {
        @Override
        public boolean isCommand() {
            return false;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, accounts.length);
            for (long account : accounts) {
                Envelope.writeKey(writer, account, Envelope.ALL_PARTS);
            }
            Envelope.end(writer, offset);
        }

        @Override
        public Long decodeResult(ByteReader reader) {
            return reader.readLong();
        }
    }
}
