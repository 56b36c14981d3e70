/**
 * The endpoints that {@code openapi.yaml} describes; start at {@link io.cinnabar.api.endpoint.HttpApi}.
 *
 * <h2>Keys from before named tokens</h2>
 *
 * <p>Tokens from before 0.2.0 contain no name: under them a key that is not a random UUID belongs to the token itself,
 * and so does a UUID unless the token starts with {@code v2.}. A key from before TLS belongs to whoever repeats its
 * request. Once its result is gone, any sale under that key counts as the retry on a departure to which the booking was
 * exchanged, or on which release 0.2.0 sold it.
 */
package io.cinnabar.api.endpoint;
