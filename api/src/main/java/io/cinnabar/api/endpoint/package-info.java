/** The endpoints that {@code openapi.yaml} describes; start at {@link io.cinnabar.api.endpoint.HttpApi}. */
package io.cinnabar.api.endpoint;
