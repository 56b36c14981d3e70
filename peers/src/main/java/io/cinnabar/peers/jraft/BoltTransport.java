package io.cinnabar.peers.jraft;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.alipay.remoting.CustomSerializerManager;
import com.alipay.remoting.DefaultCustomSerializer;
import com.alipay.remoting.InvokeContext;
import com.alipay.remoting.rpc.RequestCommand;
import com.alipay.remoting.rpc.ResponseCommand;
import com.alipay.remoting.rpc.protocol.RpcRequestCommand;
import com.alipay.remoting.rpc.protocol.RpcResponseCommand;
import com.alipay.sofa.jraft.util.Endpoint;
import io.cinnabar.peers.replica.PortLayout;
import org.slf4j.LoggerFactory;

/** The settings of Bolt, SOFAJRaft's RPC library, which carries batches and responses as plain byte arrays. */
final class BoltTransport {
    /** The response of a replica that did not apply a batch. No other response is shorter than a batch id. */
    static final byte[] REFUSAL = {0};

    static final String MESSAGE_CLASS = byte[].class.getName();

    private static final ByteArraySerializer SERIALIZER = new ByteArraySerializer();

    private BoltTransport() {}

    /** Call it before any other use of the library, which reads these properties once. */
    static void configureProcess() {
        // Bolt fails a call, and the replicator then pauses, above the high-water mark. The default is 512 KiB.
        System.setProperty("bolt.channel_write_buf_low_water_mark", Integer.toString(128 << 20));
        System.setProperty("bolt.channel_write_buf_high_water_mark", Integer.toString(256 << 20));
        // Bolt would otherwise write log files under the home directory.
        System.setProperty("sofa.middleware.log.disable", "true");
        // It logs every connection, and a stack trace for every attempt to reach a replica that is down.
        ((Logger) LoggerFactory.getLogger("com.alipay.sofa.common.log")).setLevel(Level.OFF);
        if (CustomSerializerManager.getCustomSerializer(MESSAGE_CLASS) == null) {
            CustomSerializerManager.registerCustomSerializer(MESSAGE_CLASS, SERIALIZER);
        }
    }

    static Endpoint getEndpoint(PortLayout ports, int replicaId) {
        return new Endpoint(PortLayout.HOST, ports.getLibraryPort(replicaId, 0));
    }

    private static final class ByteArraySerializer extends DefaultCustomSerializer {
        @Override
        public <T extends RequestCommand> boolean serializeContent(T request, InvokeContext context) {
            request.setContent((byte[]) ((RpcRequestCommand) request).getRequestObject());
            return true;
        }

        @Override
        public <T extends ResponseCommand> boolean serializeContent(T response) {
            response.setContent((byte[]) ((RpcResponseCommand) response).getResponseObject());
            return true;
        }

        @Override
        public <T extends RequestCommand> boolean deserializeContent(T request) {
            ((RpcRequestCommand) request).setRequestObject(request.getContent());
            return true;
        }

        @Override
        public <T extends ResponseCommand> boolean deserializeContent(T response, InvokeContext context) {
            ((RpcResponseCommand) response).setResponseObject(response.getContent());
            return true;
        }
    }
}
