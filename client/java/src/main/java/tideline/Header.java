package tideline;

/** A name, and a value that may be null. */
public record Header(String name, byte[] value) {}
