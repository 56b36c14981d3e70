/** The endpoints that {@code openapi.yaml} describes; start at {@link io.cinnabar.server.http.api.HttpApi}. */
package io.cinnabar.server.http.api;
