package io.cinnabar.api.http;

/** Accounts for the objects that one request holds while it waits for the replica. Confined to its event loop. */
public final class WorkingMemory {
    private final MemoryBudget budget;
    private final boolean isCommand;
    private int reservedBytes;

    WorkingMemory(MemoryBudget budget, boolean isCommand) {
        this.budget = budget;
        this.isCommand = isCommand;
    }

    /**
     * Reserves {@code byteCount} more until the response. Commands have a higher limit, so that reads cannot stop sales.
     *
     * @throws ProblemException that reports the request as not applied, so the call must precede any command
     */
    public void reserve(int byteCount) {
        int totalBytes = reservedBytes + byteCount;
        release();
        if (!(isCommand ? budget.tryReserveBeyondLimit(totalBytes) : budget.tryReserve(totalBytes))) {
            throw new ProblemException(ProblemType.OVERLOADED, "the memory for requests in progress is in use");
        }
        reservedBytes = totalBytes;
    }

    void release() {
        budget.release(reservedBytes);
        reservedBytes = 0;
    }
}
