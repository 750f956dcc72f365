package io.tieline.runtime.disk;

import java.nio.ByteBuffer;

/** Memory from {@link Disk#allocateBuffer}. After {@code deallocator} has run, it is invalid. */
public record AlignedBuffer(ByteBuffer bytes, Runnable deallocator) {}
