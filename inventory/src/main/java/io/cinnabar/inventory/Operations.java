package io.cinnabar.inventory;

/** What {@link OperationHandler}s execute with: the components of one state machine instance. */
final class Operations {
    final Workspace workspace = new Workspace();
    final ResultEncoder encoder = new ResultEncoder(workspace);
    private final LineAllocator allocator = new LineAllocator(workspace);
    final SellCommands sell = new SellCommands(workspace, allocator);
    final AfterSaleCommands afterSale = new AfterSaleCommands(workspace, allocator);
    final SeatCancellation seatCancellation = new SeatCancellation(workspace);
    final HoldExchange holdExchange = new HoldExchange(workspace, allocator, sell, afterSale);
    final DepartureCommands operate = new DepartureCommands(workspace);
    final Queries queries = new Queries(workspace, encoder);
}
