/** An HTTP/1.1 server for JSON endpoints: connections, limits, routing, access control and problem details. */
package io.cinnabar.api.http;
