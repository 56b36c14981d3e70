package io.cinnabar.benchmark.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.function.Function;

/**
 * An operation in terms of the HTTP API.
 *
 * @param body empty for a read
 * @param valueDecoder converts the body of a successful response to the value of the operation's result
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ApiCall(HttpMethod method, String path, byte[] body, Function<byte[], Object> valueDecoder) {
    boolean isCommand() {
        return method.equals(HttpMethod.POST);
    }
}
