package io.cinnabar.api.metrics;

import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static io.cinnabar.server.fuzz.Samples.encodeValue;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.server.fuzz.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaReportTests {
    @Test
    void mutatedReportIsDecodedOrRefused() {
        ReplicaReport report = new ReplicaReport(Samples.STATUS, 4, List.of(1L, 2L), List.of(3L), new byte[4]);
        fuzzParser(
                encodeValue(report::encode),
                bytes -> ReplicaReport.decode(new ByteReader(bytes)),
                MalformedMessageException.class);
    }
}
