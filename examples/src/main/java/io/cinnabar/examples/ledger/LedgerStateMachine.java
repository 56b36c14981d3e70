package io.cinnabar.examples.ledger;

import static io.cinnabar.examples.ledger.LedgerOperation.BALANCE_MASK;
import static io.cinnabar.examples.ledger.LedgerOperation.BALANCE_PART;
import static io.cinnabar.examples.ledger.LedgerOperation.TREASURY;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.deduplication.DeduplicatingStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;

/** A bank ledger. The engine adds parallel execution, checkpoints and recovery; the decorator adds safe retries. */
public final class LedgerStateMachine implements StateMachine {
    private final PartBuffer view = new PartBuffer();

    private LedgerStateMachine() {}

    public static StateMachine create() {
        return new DeduplicatingStateMachine(new LedgerStateMachine());
    }

    @Override
    public int getPartCount() {
        return BALANCE_PART + 1;
    }

    @Override
    public long getDetailsPartMask() {
        return 0;
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        int keyCount = Envelope.getKeyCount(array, offset);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if ((Envelope.getPartMask(array, offset, keyIndex) & BALANCE_MASK) == 0) {
                throw new MalformedMessageException("keyIndex=%d does not declare the balance".formatted(keyIndex));
            }
        }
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
        SegmentAccess source = context.getSegment(0);
        SegmentAccess target = context.getSegment(1);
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

    /** Nothing in a ledger expires. */
    @Override
    public void sweep(ExecutionContext context) {}

    private static long getAmount(byte[] array, int offset) {
        return Bytes.getLong(array, Envelope.getCommandBodyOffset(array, offset));
    }

    private long getBalance(SegmentAccess account) {
        if (account.getPartLength(BALANCE_PART) == 0) {
            return 0;
        }
        account.wrapForRead(BALANCE_PART, view);
        return view.getLong(0);
    }

    private void setBalance(SegmentAccess account, long balance) {
        account.resizePart(BALANCE_PART, Long.BYTES, view);
        view.putLong(0, balance);
    }
}
