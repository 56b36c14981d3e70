package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;

/** Reads the oracle's current state. */
interface StateReader {
    <T> Result<T> read(Query<T> query);
}
