package io.cinnabar.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The forms of a request's target. Netty reads it as Latin-1, so each character stands for one byte. */
final class RequestTargets {
    private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([^/?#]+)/?(.*)");
    private static final Pattern INVALID_PATH_BYTE = Pattern.compile("[^\\w.~!$&'()*+,;=:@/%-]|%(?!\\p{XDigit}{2})");

    private RequestTargets() {}

    /** Moves the authority of an absolute-form target to the Host field, which it overrides (RFC 9112, section 3.2.2). */
    static void convertToOriginForm(HttpRequest head) {
        if (head.uri().startsWith("/")) {
            return;
        }
        Matcher target = ABSOLUTE_FORM.matcher(head.uri());
        if (target.matches()) {
            head.headers().set(HttpHeaderNames.HOST, target.group(1));
            head.setUri("/" + target.group(2));
        }
    }

    /** Returns the path of {@code target} as a URI reference. */
    static String encodePath(String target) {
        String path = target.indexOf('?') < 0 ? target : target.substring(0, target.indexOf('?'));
        return INVALID_PATH_BYTE
                .matcher(path)
                .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
    }
}
