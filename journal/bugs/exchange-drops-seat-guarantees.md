# An exchange dropped a wheelchair space or a compartment

An exchange by names inherited stops, class and count, but no options. With status 200, a wheelchair user got an ordinary seat, a ladies'
berth became one that anyone could share, and a whole compartment became ordinary seats.

`InheritedOptions` now keeps these, and the quota of a ticket without a seat, or the exchange is rejected. `amend` gives them up. The quota of a
seat is not inherited: it is a fare, and inheriting it would reject an exchange to the full fare. Test: `NamedExchangeTests`.

The cost is one read of the booking for an exchange that states stops, class and count, which needed none. `Command.Exchange`, by indexes, inherits nothing, as before.

A receipt took its lines' terms from the request, and so lacked inherited ones. A stored receipt now has them, which a retry needs too.
