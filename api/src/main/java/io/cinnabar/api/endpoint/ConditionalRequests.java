package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Problem;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedRejection;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Precondition.Tags;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The entity tags and preconditions of RFC 9110, section 13. */
final class ConditionalRequests {
    private static final Pattern LIST_ELEMENT = Pattern.compile("\\G[ \\t]*+(?:(W/)?\"([^\"]*+)\"[ \\t]*+)?(?:,|\\z)");

    private ConditionalRequests() {}

    static Precondition parsePrecondition(Request request) {
        return new Precondition(parseTags(request, "If-Match", false), parseTags(request, "If-None-Match", true), null);
    }

    /** Returns the response to a GET of {@code representation}. */
    static Response respondToRead(Request request, Object representation, String etag) {
        Precondition precondition = parsePrecondition(request);
        long tag = HexFormat.fromHexDigitsToLong(etag);
        if (!new Precondition(precondition.ifMatch(), null, null).acceptsTag(tag)) {
            throw new ProblemException(Problem.from(NamedRejection.from(
                    new Rejection(Rejection.Cause.PRECONDITION_FAILED, Rejection.NO_LINE, null, 0))));
        }
        Map<String, String> headers = Map.of("etag", '"' + etag + '"');
        return precondition.acceptsTag(tag)
                ? Response.createJson(representation).withHeaders(headers)
                : new Response(304, "application/json", new byte[0], headers);
    }

    private static @Nullable Tags parseTags(Request request, String fieldName, boolean acceptsWeakTags) {
        if (!request.headers().contains(fieldName)) {
            return null;
        }
        String value = String.join(",", request.headers().getAll(fieldName));
        if (value.equals("*")) {
            return Tags.ANY;
        }
        List<String> etags = new ArrayList<>();
        int parsedLength = 0;
        for (Matcher element = LIST_ELEMENT.matcher(value); element.find(); parsedLength = element.end()) {
            if (element.group(2) != null && (acceptsWeakTags || element.group(1) == null)) {
                etags.add(element.group(2));
            }
        }
        if (parsedLength < value.length() || !value.contains("\"")) {
            throw new IllegalArgumentException(
                    "%s must be * or a list of entity tags, each in double quotes".formatted(fieldName));
        }
        return Tags.parse(etags);
    }
}
