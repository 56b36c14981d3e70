package io.cinnabar.inventory;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.ForwardingStateMachine;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.deduplication.DeduplicatingStateMachine;
import io.cinnabar.engine.deduplication.IdOrigin;
import io.cinnabar.engine.deduplication.KeySettings;
import io.cinnabar.engine.deduplication.ResultPolicy;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.ScopedRequestIds;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.inventory.state.AppliedRequests;
import io.cinnabar.inventory.state.KeyUse;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Unwraps a {@link KeyedCommand}, and decides how long its result is kept. Other requests pass through. */
final class KeyedStateMachine extends ForwardingStateMachine implements ResultPolicy {
    /** Ends the receipt of a command that needs no admin role, from format version 4. Decoders ignore it. */
    private static final byte UNPRIVILEGED_MARKER = -1;

    /** These can be accepted any number of times on one departure. */
    private static final Set<Opcode> BUDGETED_OPCODES =
            EnumSet.of(Opcode.HOLD, Opcode.BUY, Opcode.EXTEND, Opcode.EXCHANGE, Opcode.AMEND);

    private static final int NO_OFFSET = -1;
    private static final Rejection.Cause[] CAUSES = Rejection.Cause.values();

    private final ReceiptDescriber describer = new ReceiptDescriber();
    private final FormerResults formerResults = new FormerResults(describer);
    private final AcceptanceMarkers acceptanceMarkers = new AcceptanceMarkers();
    private final ResultStore results = new ResultStore();
    private final AppliedRequests appliedRequests = new AppliedRequests();
    private final DerivedBookingIds derivedIds = new DerivedBookingIds();
    private final ByteWriter commandResult = new ByteWriter();

    /** Of the keyed command that was executed last. */
    private boolean shouldStoreResult;

    private boolean isLongLived;
    private boolean isIdReused;
    private boolean isFormerResult;
    private KeyRetention retention = KeyRetention.GUARDED;

    KeyedStateMachine(StateMachine delegate) {
        super(delegate);
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        int end = offset + Envelope.getLength(array, offset);
        if (!isCommand || Envelope.getCommandBodyOffset(array, offset) == end || !isKeyed(array, offset)) {
            delegate.validate(array, offset, isCommand);
            return;
        }
        int contentOffset = getContentOffset(array, offset);
        Request.checkRange("content length", end - contentOffset, 1, Envelope.MAX_LENGTH);
        long idLow = Envelope.getRequestIdLow(array, offset);
        long homeKey = KeyedCommand.getResultSegmentKey(Envelope.getRequestIdHigh(array, offset), idLow);
        long homeMask = 1L << Envelope.getResultPart(idLow);
        if (Envelope.getSegmentKey(array, offset, 0) != homeKey || Envelope.getPartMask(array, offset, 0) != homeMask) {
            throw new MalformedMessageException(
                    "expected segmentKey=%x and partMask=%x as the first key".formatted(homeKey, homeMask));
        }
        Request.checkRange(
                "mode",
                getMode(array, offset),
                0,
                hasCommand(array, offset) ? KeyedCommand.DERIVED_SHARED_ID_LOOKUP : KeyedCommand.FORMER_TOKENS);
        if (hasCommand(array, offset)) {
            validateCommand(array, offset, contentOffset, end);
        } else {
            byte marker = getMarker(array, offset);
            if (marker != KeyedCommand.MARKER && marker != KeyedCommand.EXTENDED_MARKER) {
                throw new MalformedMessageException("marker=%d requires a command".formatted(marker));
            }
            Request.checkRange("keyCount", Envelope.getKeyCount(array, offset), 1, 1);
            Request.checkRange("rejection length", end - contentOffset, 1, 4 * KeyedCommand.MAX_MESSAGE_LENGTH);
            KeyedCommand.readRejection(new ByteReader(array, contentOffset, end - contentOffset));
        }
    }

    @Override
    public int getSinceVersion(byte[] array, int offset, boolean isCommand) {
        if (!isCommand || !isKeyed(array, offset)) {
            return delegate.getSinceVersion(array, offset, isCommand);
        }
        int modeVersion =
                getMode(array, offset) > KeyedCommand.DERIVED_LONG_LIVED ? FormatVersion.V8 : FormatVersion.V1;
        return hasCommand(array, offset)
                ? Math.max(modeVersion, delegate.getSinceVersion(array, getContentOffset(array, offset), true))
                : modeVersion;
    }

    @Override
    public boolean isInternal(byte[] array, int offset) {
        return isKeyed(array, offset) && getMode(array, offset) >= KeyedCommand.DERIVED_LONG_LIVED;
    }

    @Override
    public IdOrigin getIdOrigin(byte[] array, int offset) {
        return isInternal(array, offset) ? IdOrigin.DERIVED : IdOrigin.CHOSEN;
    }

    @Override
    public void describeExpiry(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        if (getOrigin(array, offset, context) == IdOrigin.DERIVED
                && KeySettings.hasSecret(context.getSharedSegment())) {
            BookingId id = DerivedBookingIds.computeId(array, offset, context.getSharedSegment());
            result.writeLong(id.high()).writeLong(id.low());
        }
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return isKeyed(array, offset)
                ? hasCommand(array, offset) && delegate.isAdministrative(array, getContentOffset(array, offset))
                : delegate.isAdministrative(array, offset);
    }

    @Override
    public boolean canGrowState(byte[] array, int offset) {
        return isKeyed(array, offset)
                ? hasCommand(array, offset)
                        && getMarker(array, offset) != KeyedCommand.FORMER_RESULT_MARKER
                        && delegate.canGrowState(array, getContentOffset(array, offset))
                : delegate.canGrowState(array, offset);
    }

    @Override
    public void prefetch(RequestGroup group) {
        for (int index = 0; index < group.getCount(); index++) {
            byte[] array = group.getArray(index);
            int offset = group.getOffset(index);
            if (group.isCommand(index) && isKeyed(array, offset) && hasCommand(array, offset)) {
                group.setOffset(index, getContentOffset(array, offset));
            }
        }
        delegate.prefetch(group);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        isIdReused = false;
        if (!isKeyed(array, offset)) {
            executePlainCommand(array, offset, context, result);
            return;
        }
        int contentOffset = getContentOffset(array, offset);
        isLongLived = isLongLived(array, offset, context);
        if (hasCommand(array, offset)) {
            if (hasDerivedBookingId(array, offset, context)) {
                KeySettings.setSecretIfAbsent(
                        context.getSharedSegment(),
                        Envelope.getRequestIdHigh(array, contentOffset),
                        Envelope.getRequestIdLow(array, contentOffset),
                        context.getLogTime());
            }
            executeWrappedCommand(array, offset, createContext(array, offset, context), result);
        } else if (hasMode(array, offset, KeyedCommand.FORMER_TOKENS, context)) {
            if (getFingerprint(array, offset) != 0) {
                KeySettings.markFormerTokens(context.getSharedSegment(), context.getLogTime());
            }
            result.writeBoolean(KeySettings.hasFormerTokens(context.getSharedSegment()));
            shouldStoreResult = false;
        } else {
            result.writeBytes(array, contentOffset, offset + Envelope.getLength(array, offset) - contentOffset);
            shouldStoreResult = true;
            retention = KeyRetention.REJECTED;
        }
        if (!Rules.forEntry(context).hasRetentionClasses()) {
            retention = KeyRetention.GUARDED;
        }
    }

    @Override
    public boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        if (!isKeyed(array, offset)) {
            isIdReused = needsUsedId(array, offset, context) && isApplied(array, offset, context);
            return isIdReused || delegate.answerWithoutGrowth(array, offset, context, result);
        }
        isIdReused = false;
        if (hasMode(array, offset, KeyedCommand.FORMER_TOKENS, context)) {
            result.writeBoolean(KeySettings.hasFormerTokens(context.getSharedSegment()));
            return true;
        }
        // A request that was applied under a timed id has a stored result.
        if (!hasCommand(array, offset) || DeduplicatingStateMachine.hasTimedRequestId(array, offset, context)) {
            return false;
        }
        if (isSharedIdLookup(array, offset, context)) {
            return answerSharedIdLookup(array, offset, context, result);
        }
        ExecutionContext commandContext = createContext(array, offset, context);
        if (usesKeyRecords(array, offset, context)) {
            return answerFromKeyRecords(array, offset, commandContext, result);
        }
        return (Rules.forEntry(context).hasSharedIdLookups()
                        && answerFromFormerResult(array, offset, commandContext, result))
                || delegate.answerWithoutGrowth(
                        array, getContentOffset(array, offset), commandContext, result.writeString(""));
    }

    @Override
    public boolean isSharedIdLookup(byte[] array, int offset, ExecutionContext context) {
        return Rules.forEntry(context).hasSharedIdLookups()
                && isKeyed(array, offset)
                && (getMode(array, offset) == KeyedCommand.SHARED_ID_LOOKUP
                        || hasMode(array, offset, KeyedCommand.DERIVED_SHARED_ID_LOOKUP, context));
    }

    @Override
    public boolean isLookupRefused(byte[] array, int offset) {
        return isIdReused;
    }

    @Override
    public long getFingerprint(byte[] array, int offset) {
        if (!isKeyed(array, offset)) {
            return ResultPolicy.super.getFingerprint(array, offset);
        }
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        return CommandFingerprints.packFingerprint(
                Bytes.getInt(array, bodyOffset + KeyedCommand.FINGERPRINT_OFFSET),
                KeyedCommand.hasExtension(array[bodyOffset])
                        ? Bytes.getInt(array, bodyOffset + KeyedCommand.EXTENSION_OFFSET)
                        : 0);
    }

    @Override
    public long getCreatedIdHigh(byte[] array, int offset) {
        int idOffset = findNewBookingId(array, offset);
        return idOffset == NO_OFFSET ? 0 : Bytes.getLong(array, idOffset);
    }

    /** A command that is not refused here ends or purchases a booking, or needs the admin role. */
    @Override
    public boolean needsOpaqueIdBudget(byte[] array, int offset) {
        if (!leavesIdRecord(array, offset)) {
            return false;
        }
        int commandOffset = isKeyed(array, offset) ? getContentOffset(array, offset) : offset;
        return BUDGETED_OPCODES.contains(Opcode.fromCode(getMarker(array, commandOffset)));
    }

    @Override
    public boolean leavesIdRecord(byte[] array, int offset) {
        int idOffset = findNewBookingId(array, offset);
        if (idOffset != NO_OFFSET && !TimedIds.isTimed(Bytes.getLong(array, idOffset))) {
            return true;
        }
        return isKeyed(array, offset)
                ? hasCommand(array, offset)
                        && getMode(array, offset) != 0
                        && !TimedIds.isTimed(Envelope.getRequestIdHigh(array, offset))
                : idOffset == NO_OFFSET && hasCallersOpaqueId(array, offset);
    }

    @Override
    public boolean hasCapacityForIds(byte[] array, int offset, ExecutionContext context) {
        boolean isRetailer = CallerNames.isRetailer(context.getCallerName());
        if (!(isRetailer ? leavesIdRecord(array, offset) : needsOpaqueIdBudget(array, offset))
                || !Rules.forEntry(context).keepsOpaqueIds()) {
            return true;
        }
        int keyCount = Envelope.getKeyCount(array, offset);
        int recordCount = isKeyed(array, offset)
                ? appliedRequests.countOpaqueRecords(new WrappedCommandContext(context, null), keyCount - 1)
                : appliedRequests.countOpaqueRecords(context, keyCount);
        return recordCount < Limits.MAX_OPAQUE_ID_RECORDS / (isRetailer ? 2 : 1);
    }

    /** A client asks for an extra retention only under an id that its caller chose, and may therefore repeat. */
    private static boolean hasCallersOpaqueId(byte[] array, int offset) {
        return Deadlines.getExtraRetentionMillis(Envelope.getDeadline(array, offset)) > 0
                && !TimedIds.isTimed(Envelope.getRequestIdHigh(array, offset));
    }

    /** Returns the offset of the booking id of a hold or a buy, which may be wrapped, or {@link #NO_OFFSET}. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    private static int findNewBookingId(byte[] array, int offset) {
        if (isKeyed(array, offset)) {
            return hasCommand(array, offset) ? findNewBookingId(array, getContentOffset(array, offset)) : NO_OFFSET;
        }
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        boolean isSale = array[bodyOffset] == Opcode.HOLD.getCode() || array[bodyOffset] == Opcode.BUY.getCode();
        return isSale ? bodyOffset + 1 : NO_OFFSET;
    }

    @Override
    public long getRetentionEnd(byte[] array, int offset, long logTime, int longLivedBytes) {
        long minRetentionEnd = Deadlines.getRetentionEnd(Envelope.getDeadline(array, offset));
        if (!isKeyed(array, offset)) {
            return isIdReused ? ID_REUSED : minRetentionEnd;
        }
        if (!shouldStoreResult) {
            return isIdReused ? ID_REUSED : NOT_STORED;
        }
        return isLongLived
                ? Math.max(minRetentionEnd, logTime + retention.computeMillis(longLivedBytes))
                : minRetentionEnd;
    }

    @Override
    public long convertRetentionEnd(StoredResult stored, long logTime) {
        return KeyRetention.convertRetentionEnd(stored, logTime);
    }

    /** The caller states the fingerprint, so the role {@code sell} could store a receipt under that of an admin's command. */
    @Override
    public boolean canAnswer(byte[] array, int offset, ByteReader result) {
        if (!isKeyed(array, offset) || !isAdministrative(array, offset)) {
            return true;
        }
        byte lastByte = result.getArray()[result.getOffset() + result.getRemaining() - 1];
        return lastByte != UNPRIVILEGED_MARKER || !result.readString().isEmpty() || !result.readBoolean();
    }

    private void executePlainCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        boolean needsUsedId = needsUsedId(array, offset, context);
        isIdReused = needsUsedId && isApplied(array, offset, context);
        if (isIdReused) {
            return;
        }
        int resultOffset = result.getLength();
        delegate.executeCommand(array, offset, context, result);
        if (needsUsedId && result.getArray()[resultOffset] != 0) {
            addUsedId(array, offset, context);
        }
    }

    /** Selects a command that is not keyed, and returns whether only its request id could refuse a late repeat. */
    private boolean needsUsedId(byte[] array, int offset, ExecutionContext context) {
        if (!hasCallersOpaqueId(array, offset) || !Rules.forEntry(context).keepsOpaqueIds()) {
            return false;
        }
        describer.wrap(array, offset, context);
        return KeyRetention.select(describer.getRequest(), true).isUnguarded();
    }

    private void addUsedId(byte[] array, int offset, ExecutionContext context) {
        Request command = describer.getRequest();
        appliedRequests.addUsedId(
                context,
                command.keyCount,
                computeHashHigh(array, offset),
                computeIdLow(array, offset, context),
                getOrigin(array, offset, context),
                command.opcode == Opcode.EXTEND);
    }

    private void validateCommand(byte[] array, int offset, int commandOffset, int end) {
        int length = Envelope.validate(array, commandOffset, end, true);
        Request.checkRange("command length", length, end - commandOffset, end - commandOffset);
        int keyCount = Envelope.getKeyCount(array, commandOffset);
        Request.checkRange("keyCount", Envelope.getKeyCount(array, offset), keyCount + 1, keyCount + 1);
        for (int index = 0; index < keyCount; index++) {
            if (Envelope.getSegmentKey(array, commandOffset, index) != Envelope.getSegmentKey(array, offset, index + 1)
                    || Envelope.getPartMask(array, commandOffset, index)
                            != Envelope.getPartMask(array, offset, index + 1)) {
                throw new MalformedMessageException(
                        "keyIndex=%d of the wrapped command is not declared".formatted(index));
            }
        }
        delegate.validate(array, commandOffset, true);
    }

    /** Finds each record of a request other than its keyed result: a used id, its booking id, or a former result. */
    private boolean answerSharedIdLookup(byte[] array, int keyedOffset, ExecutionContext outer, ByteWriter result) {
        ExecutionContext context = createContext(array, keyedOffset, outer);
        int offset = getContentOffset(array, keyedOffset);
        describer.wrap(array, offset, context);
        if (leavesUsedId(array, keyedOffset, context) && isApplied(array, keyedOffset, context)) {
            return true;
        }
        StoredResult former = findFormerResult(array, keyedOffset, context);
        if (former != null) {
            return isProbeWithoutFingerprint(array, keyedOffset, context)
                    || FormerResults.hasEqualFingerprint(array, offset, context, former);
        }
        if (isRefusedByMarker(array, keyedOffset, context)) {
            return true;
        }
        commandResult.truncate(0);
        if (!delegate.answerWithoutGrowth(array, offset, context, commandResult)) {
            return false;
        }
        result.writeString("").writeBytes(commandResult.getArray(), 0, commandResult.getLength());
        Request command = describer.getRequest();
        if (!isSale(command)) {
            // Any other rejection is the same under the caller's own request id, where it is also stored.
            return isRejectionResolvedByCaller();
        }
        if (!isBookingIdOfSale(array, keyedOffset)) {
            return false;
        }
        IdOrigin origin = getOrigin(array, keyedOffset, context);
        // The booking id is used. That shows this request, unless other sales account for it on every departure.
        return !describer.isIdUsedOnlyByOtherSales(
                results.findResult(outer.getSharedSegment(), array, keyedOffset, origin, outer.getLogTime()),
                appliedRequests.findOtherSaleMask(
                        context,
                        command.keyCount,
                        Envelope.getRequestIdHigh(array, keyedOffset),
                        Envelope.getRequestIdLow(array, keyedOffset),
                        origin,
                        getFingerprint(array, keyedOffset)),
                context);
    }

    /**
     * Answers a lookup that found no stored result. A rejection would bind no key, so only an applied request gets a final one.
     */
    private boolean answerFromKeyRecords(byte[] array, int keyedOffset, ExecutionContext context, ByteWriter result) {
        int offset = getContentOffset(array, keyedOffset);
        describer.wrap(array, offset, context);
        KeyUse keyUse = findKeyUse(array, keyedOffset, context);
        isIdReused = isRefusedByKeyUse(keyUse, array, keyedOffset, context);
        if (isIdReused) {
            return true;
        }
        commandResult.truncate(0);
        if (!delegate.answerWithoutGrowth(array, offset, context, commandResult)) {
            return false;
        }
        boolean isOutcomeUnknown = keyUse == KeyUse.NONE
                && !isRejectionResolvedByCaller()
                && KeyedCommand.hasExtension(getMarker(array, keyedOffset));
        result.writeString(isOutcomeUnknown ? KeyedCommand.UNSTORED_REJECTION_MESSAGE : "")
                .writeBytes(commandResult.getArray(), 0, commandResult.getLength());
        return true;
    }

    private boolean isRejectionResolvedByCaller() {
        return new ByteReader(commandResult.getArray(), 1, 1).readEnum(CAUSES).isResolvedByCaller();
    }

    private static boolean usesKeyRecords(byte[] array, int keyedOffset, ExecutionContext context) {
        return Rules.forEntry(context).recordsRequestKeys() && hasOpaqueKey(array, keyedOffset, context);
    }

    /** Returns whether the caller chose the request id, and may repeat it at any later time. */
    private static boolean hasOpaqueKey(byte[] array, int keyedOffset, ExecutionContext context) {
        return isLongLived(array, keyedOffset, context)
                && !DeduplicatingStateMachine.hasTimedRequestId(array, keyedOffset, context);
    }

    private KeyUse findKeyUse(byte[] array, int keyedOffset, ExecutionContext context) {
        return findKeyUse(array, keyedOffset, getOrigin(array, keyedOffset, context), context);
    }

    /** Considers the records that a request of {@code recordOrigin} finds. */
    private KeyUse findKeyUse(byte[] array, int keyedOffset, IdOrigin recordOrigin, ExecutionContext context) {
        int keyCount = describer.getRequest().keyCount;
        long idHigh = Envelope.getRequestIdHigh(array, keyedOffset);
        long fingerprint = getFingerprint(array, keyedOffset);
        KeyUse use = appliedRequests.findKeyUse(
                context, keyCount, idHigh, computeIdLow(array, keyedOffset, context), recordOrigin, fingerprint);
        if (!ScopedRequestIds.hasFormerRetailerId(getOrigin(array, keyedOffset, context), context)) {
            return use;
        }
        long formerIdLow = ScopedRequestIds.computeRetailerIdLow(array, keyedOffset, context.getCallerName());
        return use.combineWith(
                appliedRequests.findKeyUse(context, keyCount, idHigh, formerIdLow, IdOrigin.UNKNOWN, fingerprint));
    }

    private IdOrigin getOrigin(byte[] array, int keyedOffset, ExecutionContext context) {
        return DeduplicatingStateMachine.getIdOrigin(this, array, keyedOffset, context);
    }

    private long computeIdLow(byte[] array, int keyedOffset, ExecutionContext context) {
        return ScopedRequestIds.computeIdLow(array, keyedOffset, getOrigin(array, keyedOffset, context), context);
    }

    private boolean hasDerivedBookingId(byte[] array, int keyedOffset, ExecutionContext context) {
        return getOrigin(array, keyedOffset, context) == IdOrigin.DERIVED && isBookingIdOfSale(array, keyedOffset);
    }

    private ExecutionContext createContext(byte[] array, int keyedOffset, ExecutionContext outer) {
        ExecutionContext context = new WrappedCommandContext(outer, null);
        return hasDerivedBookingId(array, keyedOffset, outer) && !keepsFormerBookingId(array, keyedOffset, context)
                ? new WrappedCommandContext(
                        outer, DerivedBookingIds.computeId(array, keyedOffset, outer.getSharedSegment()))
                : context;
    }

    /** A sale from before format version 8 must be refused by its booking id. Under a timed key it still has its result. */
    private boolean keepsFormerBookingId(byte[] array, int keyedOffset, ExecutionContext context) {
        if (DeduplicatingStateMachine.hasTimedRequestId(array, keyedOffset, context)) {
            return false;
        }
        describer.wrap(array, getContentOffset(array, keyedOffset), context);
        return findKeyUse(array, keyedOffset, context) == KeyUse.SAME_REQUEST
                ? findKeyUse(array, keyedOffset, IdOrigin.UNKNOWN, context) == KeyUse.SAME_REQUEST
                : derivedIds.isFormerIdUsed(array, keyedOffset, context, describer.getRequest().keyCount);
    }

    /** An applied request gets the rejection that its booking id, version or status causes, and is refused without one. */
    private boolean isRefusedByKeyUse(KeyUse keyUse, byte[] array, int keyedOffset, ExecutionContext context) {
        if (keyUse != KeyUse.SAME_REQUEST) {
            return keyUse.isByOtherRequest();
        }
        return leavesUsedId(array, keyedOffset, context)
                || !delegate.answerWithoutGrowth(
                        array, getContentOffset(array, keyedOffset), context, new ByteWriter());
    }

    /** Returns whether the command is a sale that states its request id as its booking id. */
    private static boolean isBookingIdOfSale(byte[] array, int keyedOffset) {
        int idOffset = findNewBookingId(array, keyedOffset);
        return idOffset != NO_OFFSET
                && Bytes.getLong(array, idOffset) == Envelope.getRequestIdHigh(array, keyedOffset)
                && Bytes.getLong(array, idOffset + Long.BYTES) == Envelope.getRequestIdLow(array, keyedOffset);
    }

    /** The empty result of a probe asks for the command with its details. */
    private boolean answerFromFormerResult(byte[] array, int keyedOffset, ExecutionContext context, ByteWriter result) {
        StoredResult former = findFormerResult(array, keyedOffset, context);
        if (former == null || isProbeWithoutFingerprint(array, keyedOffset, context)) {
            return former != null;
        }
        int offset = getContentOffset(array, keyedOffset);
        boolean hasReceipt = describer.wrap(array, offset, context);
        if (!formerResults.canAnswer(array, offset, context, former)) {
            return false;
        }
        commandResult.truncate(0);
        commandResult.writeBytes(former.result());
        isFormerResult = true;
        writeKeyedResult(array, keyedOffset, hasReceipt, context, result);
        return true;
    }

    private @Nullable StoredResult findFormerResult(byte[] array, int keyedOffset, ExecutionContext context) {
        return getMarker(array, keyedOffset) == KeyedCommand.MARKER
                        || !Rules.forEntry(context).findsFormerResults()
                ? null
                : formerResults.findResult(array, getContentOffset(array, keyedOffset), context);
    }

    private static boolean isProbeWithoutFingerprint(byte[] array, int keyedOffset, ExecutionContext context) {
        return getMarker(array, keyedOffset) == KeyedCommand.PROBE_MARKER
                && !FormerResults.carriesFingerprint(array, getContentOffset(array, keyedOffset), context);
    }

    /** A sale whose booking id is used gets that rejection instead, which has the booking's reference. */
    private boolean isRefusedByMarker(byte[] array, int keyedOffset, ExecutionContext context) {
        int offset = getContentOffset(array, keyedOffset);
        Request command = describer.getRequest();
        return acceptanceMarkers.hasMarker(command, keyedOffset, context)
                && !(isSale(command) && delegate.answerWithoutGrowth(array, offset, context, new ByteWriter()));
    }

    private static boolean isSale(Request command) {
        return command.opcode == Opcode.HOLD || command.opcode == Opcode.BUY;
    }

    /** Fills {@link #commandResult} and returns true, unless the attempt has no result. */
    private boolean resolveCommand(byte[] array, int keyedOffset, ExecutionContext context) {
        commandResult.truncate(0);
        byte marker = getMarker(array, keyedOffset);
        int offset = getContentOffset(array, keyedOffset);
        StoredResult former = findFormerResult(array, keyedOffset, context);
        isFormerResult = former != null;
        boolean usesKeyRecords = usesKeyRecords(array, keyedOffset, context);
        if (usesKeyRecords
                ? isRefusedByKeyUse(findKeyUse(array, keyedOffset, context), array, keyedOffset, context)
                : (former == null && isRefusedByMarker(array, keyedOffset, context))) {
            isIdReused = true;
            return false;
        }
        if (KeyedCommand.isProbeMarker(marker)
                && (former == null || isProbeWithoutFingerprint(array, keyedOffset, context))) {
            return former == null && delegate.answerWithoutGrowth(array, offset, context, commandResult);
        }
        if (marker == KeyedCommand.FORMER_RESULT_MARKER && former == null) {
            return false;
        }
        boolean leavesUsedId = leavesUsedId(array, keyedOffset, context);
        if (former != null) {
            isIdReused = !formerResults.canAnswer(array, offset, context, former);
            commandResult.writeBytes(former.result());
            // An erasure is refused here, and must stay refused once the former result has expired.
            leavesUsedId = leavesUsedId
                    && FormerResults.hasEqualFingerprint(array, offset, context, former)
                    && !isApplied(array, keyedOffset, context);
        } else if (leavesUsedId && isApplied(array, keyedOffset, context)) {
            isIdReused = true;
            return false;
        } else {
            delegate.executeCommand(array, offset, context, commandResult);
        }
        boolean isAccepted = new ByteReader(commandResult.getArray()).readBoolean();
        Request command = describer.getRequest();
        if (usesKeyRecords && (isAccepted || recordsRejection(array, keyedOffset, context))) {
            appliedRequests.addRecords(
                    context,
                    command.keyCount,
                    Envelope.getRequestIdHigh(array, keyedOffset),
                    computeIdLow(array, keyedOffset, context),
                    getOrigin(array, keyedOffset, context),
                    getFingerprint(array, keyedOffset),
                    isAccepted && isBookingIdOfSale(array, keyedOffset));
        }
        // A timed id is only looked up: it has a used id if the request was applied before format version 7.
        if (isAccepted && leavesUsedId && hasOpaqueKey(array, keyedOffset, context)) {
            addUsedId(array, keyedOffset, context);
        }
        return !isIdReused;
    }

    /** A sold-out train can reject without end, so rejections get only the first records of a departure. */
    private boolean recordsRejection(byte[] array, int keyedOffset, ExecutionContext context) {
        return Rules.forEntry(context).keepsOpaqueIds()
                && !isRejectionResolvedByCaller()
                && findKeyUse(array, keyedOffset, context) == KeyUse.NONE
                && appliedRequests.countOpaqueRecords(context, describer.getRequest().keyCount) < Limits.MAX_USED_IDS;
    }

    private boolean leavesUsedId(byte[] array, int keyedOffset, ExecutionContext context) {
        return Rules.forEntry(context).recordsUnguardedRequests()
                && isLongLived(array, keyedOffset, context)
                && KeyRetention.select(describer.getRequest(), true).isUnguarded();
    }

    private boolean isApplied(byte[] array, int keyedOffset, ExecutionContext context) {
        return appliedRequests.containsUsedId(
                context,
                describer.getRequest().keyCount,
                computeHashHigh(array, keyedOffset),
                computeIdLow(array, keyedOffset, context),
                getOrigin(array, keyedOffset, context));
    }

    private long computeHashHigh(byte[] array, int keyedOffset) {
        int checksum = (int) getFingerprint(array, keyedOffset);
        return Hashes.hashId(Envelope.getRequestIdHigh(array, keyedOffset), checksum);
    }

    private void executeWrappedCommand(byte[] array, int keyedOffset, ExecutionContext context, ByteWriter result) {
        int offset = getContentOffset(array, keyedOffset);
        boolean hasReceipt = describer.wrap(array, offset, context);
        if (!resolveCommand(array, keyedOffset, context)) {
            shouldStoreResult = false;
            if (isIdReused) {
                acceptanceMarkers.extendMarker(describer.getRequest(), keyedOffset, context);
            }
            return;
        }
        writeKeyedResult(array, keyedOffset, hasReceipt, context, result);
    }

    /** Converts {@link #commandResult}, which belongs to the command that the one at {@code keyedOffset} wraps. */
    private void writeKeyedResult(
            byte[] array, int keyedOffset, boolean hasReceipt, ExecutionContext context, ByteWriter result) {
        int offset = getContentOffset(array, keyedOffset);
        ByteReader reader = new ByteReader(commandResult.getArray(), 0, commandResult.getLength());
        boolean isAccepted = reader.readBoolean();
        int resultOffset = result.getLength();
        result.writeString("");
        Rules rules = Rules.forEntry(context);
        retention = KeyRetention.select(describer.getRequest(), isAccepted);
        if (isAccepted && hasReceipt) {
            DescribedReceipt receipt = describer.describeReceipt(reader, context);
            if (isFormerResult && rules.hasAcceptanceMarkers()) {
                receipt = describer.addCommandReference(receipt);
            }
            receipt.write(
                    result.writeBoolean(true),
                    // A compact receipt omits the booking id, so it needs one that the sender knows.
                    DeduplicatingStateMachine.hasTimedRequestId(array, keyedOffset, context)
                            && !hasDerivedBookingId(array, keyedOffset, context));
            if (rules.marksUnprivilegedReceipts() && !delegate.isAdministrative(array, offset)) {
                result.writeByte(UNPRIVILEGED_MARKER);
            }
        } else {
            result.writeBytes(commandResult.getArray(), 0, commandResult.getLength());
        }
        shouldStoreResult = (isAccepted || !reader.readEnum(CAUSES).isResolvedByCaller())
                && (rules.storesLongResults()
                        || result.getLength() - resultOffset <= DeduplicatingStateMachine.MAX_RESULT_LENGTH);
    }

    static boolean isKeyed(byte[] array, int offset) {
        byte marker = getMarker(array, offset);
        return marker <= KeyedCommand.MARKER && marker >= KeyedCommand.EXTENDED_PROBE_MARKER;
    }

    private static byte getMarker(byte[] array, int offset) {
        return array[Envelope.getCommandBodyOffset(array, offset)];
    }

    private static boolean hasCommand(byte[] array, int offset) {
        return array[Envelope.getCommandBodyOffset(array, offset) + KeyedCommand.HAS_COMMAND_OFFSET] != 0;
    }

    private static int getMode(byte[] array, int offset) {
        return Byte.toUnsignedInt(array[Envelope.getCommandBodyOffset(array, offset) + KeyedCommand.MODE_OFFSET]);
    }

    /** Tests for one of the modes of format version 8. */
    private static boolean hasMode(byte[] array, int offset, byte mode, ExecutionContext context) {
        return getMode(array, offset) == mode && EngineRules.forEntry(context).hasIdOrigins();
    }

    private static boolean isLongLived(byte[] array, int offset, ExecutionContext context) {
        return getMode(array, offset) != 0 && !hasMode(array, offset, KeyedCommand.DERIVED_SHORT_LIVED, context);
    }

    private static int getContentOffset(byte[] array, int offset) {
        return Envelope.getCommandBodyOffset(array, offset) + KeyedCommand.getContentOffset(getMarker(array, offset));
    }
}
