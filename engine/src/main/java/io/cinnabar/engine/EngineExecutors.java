package io.cinnabar.engine;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where an {@link Engine} runs. Each executor accepts tasks from any thread, and never runs one inside
 * {@link Executor#execute}.
 *
 * @param core serial; calls the engine and receives its callbacks
 * @param workers each serial; they execute requests
 * @param background calls the details store, and frees snapshots
 */
public record EngineExecutors(Executor core, List<? extends Executor> workers, Executor background) {}
