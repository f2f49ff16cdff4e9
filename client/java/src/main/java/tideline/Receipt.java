package tideline;

/** The place of an append's first entry. The others have the indexes that follow. */
public record Receipt(long index, long offset) {}
