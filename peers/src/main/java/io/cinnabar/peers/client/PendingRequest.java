package io.cinnabar.peers.client;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;

/** A command or read that has no result yet. */
record PendingRequest<R>(Operation<R> operation, ResultCallback<R> callback) {
    void complete(ByteReader result) {
        ResultCode code = ResultCode.read(result);
        if (code == ResultCode.EXECUTED) {
            callback.onResult(operation.decodeResult(result));
        } else {
            fail(Reason.valueOf(code.name()));
        }
    }

    /** Reports a command's outcome as unknown, because another copy of its batch may be in the log. */
    void fail(Reason reason) {
        callback.onFailure(new CinnabarException(reason, operation.isCommand(), null, "the peer gave no result"));
    }
}
