package io.cinnabar.peers.jraft;

import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.util.List;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;

/** The settings of SOFAJRaft's log store, which keep its background writes from delaying the log's syncs. */
final class RocksDbSettings {
    private static final long WRITE_BUFFER_BYTES = 32 << 20;
    private static final long BYTES_PER_SYNC = 1 << 20;

    private RocksDbSettings() {}

    /** Call it once, before the node starts. */
    static void registerOptions() {
        RocksDB.loadLibrary();
        StorageOptionsFactory.registerRocksDBOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBOptions()
                        .setBytesPerSync(BYTES_PER_SYNC)
                        .setStrictBytesPerSync(true));
        // By default every replica flushes and syncs 256 MiB at the same log index, and compresses random bytes.
        StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
                        .setWriteBufferSize(WRITE_BUFFER_BYTES)
                        .setMinWriteBufferNumberToMerge(1)
                        .setCompressionPerLevel(List.of())
                        .setCompressionType(CompressionType.NO_COMPRESSION));
    }
}
