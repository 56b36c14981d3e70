/** The asynchronous Java client. */
package io.cinnabar.client;
