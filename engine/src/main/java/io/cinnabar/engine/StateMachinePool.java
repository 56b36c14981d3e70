package io.cinnabar.engine;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reuses state machines for short tasks, since creating an instance's scratch space can cost more. Thread-safe. */
public final class StateMachinePool {
    private final Supplier<StateMachine> factory;
    private final Queue<StateMachine> idleInstances = new ConcurrentLinkedQueue<>();

    public StateMachinePool(Supplier<StateMachine> factory) {
        this.factory = factory;
    }

    /** Runs {@code task} with an instance that no other task uses meanwhile. An exception discards the instance. */
    public void runTask(Consumer<StateMachine> task) {
        StateMachine idle = idleInstances.poll();
        StateMachine instance = idle == null ? factory.get() : idle;
        task.accept(instance);
        idleInstances.add(instance);
    }
}
