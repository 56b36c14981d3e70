package io.cinnabar.client;

/** The future of a read that a voter must answer. */
final class VoterCallback<R> extends FutureCallback<R> {}
