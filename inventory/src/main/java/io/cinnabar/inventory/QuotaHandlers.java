package io.cinnabar.inventory;

import static java.util.Objects.requireNonNull;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.inventory.state.QuotaTable;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The handlers of the operations on a departure's quotas. {@link LineAllocator} takes their tickets. */
final class QuotaHandlers {
    private QuotaHandlers() {}

    static final class SetQuotas extends DepartureHandlers.WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.quotaChange = QuotaChange.read(reader);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            StoredDeparture departure = operations.workspace.departures.get(0);
            if (!departure.exists()) {
                return Cause.DEPARTURE_NOT_FOUND;
            }
            QuotaChange change = requireNonNull(operations.workspace.request.quotaChange);
            List<String> classes = departure.getHeader().decodeDefinition().getClasses();
            if (change.quotas().stream()
                    .anyMatch(quota -> quota.travelClass() != null && !classes.contains(quota.travelClass()))) {
                return Cause.CLASS_NOT_FOUND;
            }
            QuotaTable table = departure.getQuotas();
            if (table.listUsages().stream()
                    .anyMatch(usage -> endsQuota(change, usage.quota()) && Collections.max(usage.usedCounts()) > 0)) {
                return Cause.QUOTA_IN_USE;
            }
            SortedMap<Integer, Quota> quotas = applyChange(table, change);
            if (quotas.size() > Limits.MAX_QUOTAS) {
                return Cause.TOO_MANY_QUOTAS;
            }
            if (!quotas.isEmpty() && !table.hasCapacityFor(quotas.lastKey())) {
                return Cause.STORAGE_FULL;
            }
            boolean isChanged = !quotas.equals(table.readQuotas());
            if (isChanged) {
                table.writeQuotas(quotas, classes);
                operations
                        .workspace
                        .departures
                        .getEvents()
                        .emitDeparture(EventType.DEPARTURE_QUOTAS_CHANGED, departure);
            }
            result.writeBoolean(true).writeEnum(isChanged ? Change.UPDATED : Change.UNCHANGED);
            return null;
        }

        /** Returns whether {@code change} removes {@code old}, or replaces it by a quota of the other kind. */
        private static boolean endsQuota(QuotaChange change, Quota old) {
            return change.removedNames().contains(old.name())
                    || change.quotas().stream()
                            .anyMatch(quota ->
                                    quota.name().equals(old.name()) && quota.withoutSeat() != old.withoutSeat());
        }

        /** A new quota takes the lowest free number. */
        private static SortedMap<Integer, Quota> applyChange(QuotaTable table, QuotaChange change) {
            SortedMap<Integer, Quota> quotas = table.readQuotas();
            quotas.values().removeIf(quota -> change.removedNames().contains(quota.name()));
            int freeNumber = 1;
            for (Quota quota : change.quotas()) {
                while (quotas.containsKey(freeNumber)) {
                    freeNumber++;
                }
                int number = table.findQuota(quota.name());
                quotas.put(number == QuotaTable.NOT_FOUND ? freeNumber : number, quota);
            }
            return quotas;
        }
    }

    static final class GetQuotas extends QueryHandlers.PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Envelope.ALL_PARTS);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            StoredDeparture departure = operations.workspace.departures.get(0);
            if (!departure.exists()) {
                return Cause.DEPARTURE_NOT_FOUND;
            }
            result.writeBoolean(true)
                    .writeInt(departure.getHeader().getDefinitionHash())
                    .writeList(departure.getQuotas().listUsages(), Quota.Usage::write);
            return null;
        }
    }
}
