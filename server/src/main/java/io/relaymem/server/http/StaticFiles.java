package io.relaymem.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The files of the dashboard and the OpenAPI description. They hold no data, so they are served without a token. */
final class StaticFiles {
    /** The page may load only this node's files, and its scripts cannot turn a string into markup. */
    private static final String SECURITY_HEADERS = "Content-Security-Policy: default-src 'none'; script-src 'self';"
            + " style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'; require-trusted-types-for 'script'\r\n";

    private static final List<String> ASSET_NAMES = List.of(
            "icon.svg",
            "style.css",
            "main.js",
            "dom.js",
            "cluster.js",
            "migration.js",
            "metrics.js",
            "charts.js",
            "usage.js");
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html",
            "text/html",
            "svg",
            "image/svg+xml",
            "css",
            "text/css",
            "js",
            "text/javascript",
            "json",
            "application/json");

    private StaticFiles() {}

    /** Returns the handler of each file's path. */
    static Map<String, Consumer<HttpExchange>> createHandlers() {
        Map<String, Consumer<HttpExchange>> handlers = new HashMap<>();
        handlers.put("/", createHandler("dashboard/index.html"));
        handlers.put("/openapi.json", createHandler("openapi.json"));
        ASSET_NAMES.forEach(name -> handlers.put("/dashboard/" + name, createHandler("dashboard/" + name)));
        return handlers;
    }

    private static Consumer<HttpExchange> createHandler(String fileName) {
        String mediaType = MEDIA_TYPES.get(fileName.substring(fileName.indexOf('.') + 1));
        String headers = "Content-Type: " + mediaType + "; charset=utf-8\r\n" + SECURITY_HEADERS;
        try (InputStream input = StaticFiles.class.getResourceAsStream(fileName)) {
            String content = new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
            return exchange -> exchange.sendResponse(200, headers, content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
