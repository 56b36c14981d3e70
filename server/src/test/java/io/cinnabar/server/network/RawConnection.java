package io.cinnabar.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A blocking connection that can send what the real client never would. */
public final class RawConnection implements AutoCloseable {
    public record Response(FrameType type, int frameId, byte[] payload) {}

    private final Socket socket;

    public RawConnection(InetSocketAddress address) throws IOException {
        this(new Socket(), address);
    }

    public RawConnection(Socket socket, InetSocketAddress address) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
        socket.connect(address);
    }

    public static byte[] encodeFrame(FrameType type, int frameId, byte[] payload) {
        return new ByteWriter()
                .writeInt(payload.length)
                .writeEnum(type)
                .writeInt(frameId)
                .writeBytes(payload)
                .finish();
    }

    public RawConnection completeHandshake() throws IOException {
        sendFrame(FrameType.HELLO, 0, new ClientHello(ClientHello.ANY_CLUSTER, "").encode());
        assertThat(readFrame().type()).isEqualTo(FrameType.WELCOME);
        return this;
    }

    public void sendFrame(FrameType type, int frameId, byte[] payload) throws IOException {
        sendBytes(encodeFrame(type, frameId, payload));
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public Response readFrame() throws IOException {
        ByteReader header = new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES));
        int length = header.readInt();
        return new Response(
                header.readEnum(FrameType.values()),
                header.readInt(),
                socket.getInputStream().readNBytes(length));
    }

    public ConnectionError readError() throws IOException {
        Response response = readFrame();
        assertThat(response.type()).isEqualTo(FrameType.ERROR);
        return ConnectionError.decode(response.payload());
    }

    public void assertClosed() throws IOException {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
