package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which results of a payload that was sent twice can be given to its callers. */
class RequestGroupTests {
    private static final long DEADLINE = 1_000_000;

    private final RequestGroup group = new RequestGroup(
            List.of(createBatch(DEADLINE, Envelope.LOOKUP_ONLY), createBatch(Deadlines.toLookup(DEADLINE), DEADLINE)),
            new AdmissionLimit(1),
            0);

    private record Codes(List<ResultCode> codes) implements BatchResults {
        @Override
        public int getCount() {
            return codes.size();
        }

        @Override
        public int getEncodedLength(int firstIndex, int count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void copyTo(int firstIndex, int count, ByteWriter target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] getResult(int index) {
            return new ByteWriter().writeEnum(codes.get(index)).finish();
        }
    }

    @Test
    void aLookupThatFindsNoResultIsFinal() {
        assertThat(group.isEveryResultFinal(new Codes(List.of(
                        ResultCode.EXECUTED,
                        ResultCode.DEADLINE_EXCEEDED,
                        ResultCode.REQUEST_ID_REUSED,
                        ResultCode.EXECUTED))))
                .isTrue();
    }

    @Test
    void aRefusedCommandIsNotFinal() {
        assertThat(group.isEveryResultFinal(new Codes(List.of(
                        ResultCode.EXECUTED, ResultCode.EXECUTED, ResultCode.EXECUTED, ResultCode.RESULT_STORE_FULL))))
                .isFalse();
    }

    private static RequestBatch createBatch(long... deadlineFields) {
        ByteWriter envelopes = new ByteWriter();
        for (long field : deadlineFields) {
            new Command.RetireDeparture(new DepartureId("IC1", LocalDate.of(2040, 3, 1)))
                    .encode(envelopes, 1, 1, field);
        }
        return new RequestBatch(true, envelopes.finish(), deadlineFields.length, null);
    }
}
