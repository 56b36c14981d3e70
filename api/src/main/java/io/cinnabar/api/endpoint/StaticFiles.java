package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The API's description and the dashboard's files. They hold no data of the cluster, so they need no token. */
final class StaticFiles {
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'");

    private StaticFiles() {}

    static List<Route> loadRoutes() throws IOException {
        return List.of(
                loadRoute("/openapi.yaml", "openapi.yaml", "application/yaml"),
                loadRoute("/", "dashboard.html", "text/html; charset=utf-8"),
                loadRoute("/dashboard.css", "dashboard.css", "text/css; charset=utf-8"),
                loadRoute("/dashboard.js", "dashboard.js", "text/javascript; charset=utf-8"));
    }

    private static Route loadRoute(String path, String resourceName, String contentType) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(StaticFiles.class.getResourceAsStream(resourceName), resourceName)) {
            Response response = new Response(200, contentType, input.readAllBytes(), HEADERS);
            return new Route("GET", path, null, request -> CompletableFuture.completedFuture(response));
        }
    }
}
