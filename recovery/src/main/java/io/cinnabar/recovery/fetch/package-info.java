/** Spreads requests over the peers by their measured rates. */
package io.cinnabar.recovery.fetch;
