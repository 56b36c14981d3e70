# A reader ignored `--peer-proxy`

Only the voters' transport reads the option, so a reader dialled directly without a word. It now refuses the option, as it refuses the others that only a voter has. `ReaderCommandTests.readerRefusesAPeerProxy` covers it.
