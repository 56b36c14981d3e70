package io.cinnabar.api.connection;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.InvalidRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses the commands with which a client of release 0.2.0 drops what it cannot decode: an exchange loses a wheelchair
 * space or a compartment, and a definition that it loads again loses its seat properties.
 */
final class OutdatedClients {
    private static final String MESSAGE =
            "a client of release 0.2.0 would drop seat properties in an exchange or a load; upgrade the client";

    private OutdatedClients() {}

    /** Only release 0.2.0 opens a connection with exactly this flag. */
    static boolean isOutdated(int helloFrameId) {
        return helloFrameId == ClientHello.ACCEPTS_LOAD;
    }

    /** Requires valid commands from an {@link #isOutdated outdated} client. */
    static List<InvalidRequest> findRefusedCommands(byte[] envelopes, int clusterVersion) {
        List<InvalidRequest> refused = new ArrayList<>();
        for (int index = 0, offset = 0; clusterVersion >= FormatVersion.V8 && offset < envelopes.length; index++) {
            if (dropsProperties(envelopes, offset)) {
                refused.add(new InvalidRequest(index, Refusal.MALFORMED, MESSAGE));
            }
            offset += Envelope.getLength(envelopes, offset);
        }
        return refused;
    }

    /** A probe executes nothing, so it can still return the result of an earlier attempt. */
    private static boolean dropsProperties(byte[] envelopes, int offset) {
        int bodyOffset = Envelope.getCommandBodyOffset(envelopes, offset);
        byte code = envelopes[bodyOffset];
        if (code >= 0) {
            return code == Opcode.EXCHANGE.getCode() || code == Opcode.LOAD_DEPARTURE.getCode();
        }
        return !KeyedCommand.isProbeMarker(code)
                && code != KeyedCommand.FORMER_RESULT_MARKER
                && envelopes[bodyOffset + KeyedCommand.HAS_COMMAND_OFFSET] != 0
                && dropsProperties(envelopes, bodyOffset + KeyedCommand.getContentOffset(code));
    }
}
