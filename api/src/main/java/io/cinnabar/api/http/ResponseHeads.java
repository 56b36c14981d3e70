package io.cinnabar.api.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** Sets the header fields of responses. Thread-safe. */
final class ResponseHeads {
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

    private record FormattedDate(long epochSecond, AsciiString text) {}

    private static volatile FormattedDate lastDate = new FormattedDate(Long.MIN_VALUE, AsciiString.EMPTY_STRING);

    private ResponseHeads() {}

    /** HTTP/1.0 has no chunks, so only the end of the connection can delimit a body in several parts. */
    static boolean permitsKeepAlive(HttpRequest request, Response response) {
        return HttpUtil.isKeepAlive(request) && (response.continuation() == null || !isVersion10(request));
    }

    static void addFields(HttpHeaders fields, HttpRequest request, Response response, boolean isKeptAlive) {
        if (response.status() != HttpResponseStatus.NOT_MODIFIED.code()) {
            fields.add(HttpHeaderNames.CONTENT_TYPE, response.contentType());
            if (response.continuation() == null) {
                fields.addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
            } else if (!isVersion10(request) && !request.method().equals(HttpMethod.HEAD)) {
                fields.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
            }
        }
        fields.add(HttpHeaderNames.DATE, formatDate())
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        response.headers().forEach(fields::add);
        // The response is HTTP/1.1 whatever the request's version, so a recipient assumes that the connection persists.
        if (!isKeptAlive) {
            fields.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (isVersion10(request)) {
            fields.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
    }

    private static boolean isVersion10(HttpRequest request) {
        return request.protocolVersion().compareTo(HttpVersion.HTTP_1_1) < 0;
    }

    private static AsciiString formatDate() {
        Instant now = Instant.now();
        FormattedDate date = lastDate;
        if (date.epochSecond() != now.getEpochSecond()) {
            date = new FormattedDate(now.getEpochSecond(), new AsciiString(DateFormatter.format(Date.from(now))));
            lastDate = date;
        }
        return date.text();
    }
}
