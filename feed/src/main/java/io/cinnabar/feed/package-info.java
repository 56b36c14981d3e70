/** The change feed: files of events beside the state, which any replica serves. Knows nothing of trains. */
package io.cinnabar.feed;
