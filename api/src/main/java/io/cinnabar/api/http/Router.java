package io.cinnabar.api.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the route of a request line, and decodes its parameters. Immutable. */
final class Router {
    record Match(Route route, List<String> pathParameters, Map<String, List<String>> queryParameters) {}

    private record Template(Route route, String[] segments) {
        boolean matches(String[] actualSegments) {
            if (actualSegments.length != segments.length) {
                return false;
            }
            for (int index = segments.length - 1; index >= 0; index--) {
                if (!isParameter(index) && !segments[index].equals(actualSegments[index])) {
                    return false;
                }
            }
            return true;
        }

        /** The health checks of HAProxy use OPTIONS by default, and need the status of GET. */
        boolean acceptsMethod(String method) {
            boolean isLikeGet = method.equals("HEAD") || (method.equals("OPTIONS") && route.role() == null);
            return route.method().equals(isLikeGet ? "GET" : method);
        }

        boolean isParameter(int index) {
            return segments[index].startsWith("{");
        }
    }

    private final List<Template> templates;

    Router(List<Route> routes) {
        templates = routes.stream()
                .map(route -> new Template(route, route.path().split("/", -1)))
                .toList();
    }

    /** Throws {@link ProblemException} if there is no route, or {@link IllegalArgumentException} for a bad parameter. */
    Match findRoute(String method, String uri) {
        if (uri.indexOf('#') >= 0) {
            throw new IllegalArgumentException("the request target contains #; write it as %23");
        }
        // Netty reads the request line as Latin-1, but curl sends unescaped names as UTF-8.
        String text = decodeUtf8(uri);
        if (uri.indexOf('%') >= 0) {
            // Netty would replace escapes that are not UTF-8, and so make different names equal.
            decodeUtf8(QueryStringDecoder.decodeComponent(uri, StandardCharsets.ISO_8859_1));
        }
        QueryStringDecoder target = new QueryStringDecoder(text, StandardCharsets.UTF_8, true, 16, true);
        String[] segments = target.rawPath().split("/", -1);
        for (Template template : templates) {
            if (template.matches(segments) && template.acceptsMethod(method)) {
                checkQueryParameters(template.route(), target.parameters());
                return new Match(template.route(), decodePathParameters(template, segments), target.parameters());
            }
        }
        String allowedMethods = templates.stream()
                .filter(template -> template.matches(segments))
                .map(template -> template.route().method())
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            throw new ProblemException(ProblemType.PATH_NOT_FOUND, "/openapi.yaml lists the paths");
        }
        throw new ProblemException(
                Problem.create(
                        ProblemType.METHOD_NOT_ALLOWED, "method=%s is not in %s".formatted(method, allowedMethods)),
                Map.of("allow", allowedMethods));
    }

    private static String decodeUtf8(String latin1) {
        if (latin1.length() == ByteBufUtil.utf8Bytes(latin1)) {
            return latin1; // It is ASCII.
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(StandardCharsets.ISO_8859_1.encode(latin1))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("the path or the query is not UTF-8", e);
        }
    }

    private static List<String> decodePathParameters(Template template, String[] segments) {
        List<String> parameters = new ArrayList<>(3);
        for (int index = 0; index < segments.length; index++) {
            if (template.isParameter(index)) {
                // A plus sign means a space only in a query.
                parameters.add(QueryStringDecoder.decodeComponent(segments[index].replace("+", "%2B")));
            }
        }
        return parameters;
    }

    private static void checkQueryParameters(Route route, Map<String, List<String>> parameters) {
        parameters.forEach((name, values) -> {
            if (!route.queryParameters().contains(name) || values.size() > 1) {
                throw new IllegalArgumentException("query parameter=%s is repeated, or is not in %s"
                        .formatted(
                                name, route.queryParameters().stream().sorted().toList()));
            }
        });
    }
}
