/** Admits, batches and answers commands and reads. */
package io.cinnabar.replica.request;
