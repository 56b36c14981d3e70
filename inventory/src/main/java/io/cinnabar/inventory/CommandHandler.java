package io.cinnabar.inventory;

/** The handler of a command. */
abstract class CommandHandler extends OperationHandler {
    @Override
    final boolean readsDetails(Request request) {
        return false;
    }
}
