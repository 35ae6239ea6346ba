package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.tidemark.server.log.CheckpointManifest;
import io.tidemark.server.log.store.EntryId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes a {@link CheckpointManifest} to JRaft. Its URI is {@code node/term/index/file...}. */
final class JraftSnapshotReader extends SnapshotReader {
  private final RaftContext context;
  private final String sourceNodeId;
  private final CheckpointManifest snapshot;

  JraftSnapshotReader(RaftContext context, String sourceNodeId, CheckpointManifest snapshot) {
    this.context = context;
    this.sourceNodeId = sourceNodeId;
    this.snapshot = snapshot;
  }

  static JraftSnapshotReader parseUri(RaftContext context, String uri) {
    List<String> parts = List.of(uri.split("/", -1));
    EntryId lastId = new EntryId(Long.parseLong(parts.get(1)), Long.parseLong(parts.get(2)));
    return new JraftSnapshotReader(
        context, parts.get(0), new CheckpointManifest(lastId, parts.subList(3, parts.size())));
  }

  String getSourceNodeId() {
    return sourceNodeId;
  }

  CheckpointManifest getSnapshot() {
    return snapshot;
  }

  @Override
  public String generateURIForCopy() {
    EntryId lastId = snapshot.lastId();
    String files = String.join("/", snapshot.fileNames());
    return sourceNodeId + "/" + lastId.term() + "/" + lastId.index() + "/" + files;
  }

  @Override
  public SnapshotMeta load() {
    SnapshotMeta.Builder meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(snapshot.lastId().term())
            .setLastIncludedIndex(snapshot.lastId().index());
    context.getMembers().forEach(member -> meta.addPeers(member.toString()));
    return meta.build();
  }

  @Override
  public String getPath() {
    return context.config().logDirectory().toString();
  }

  @Override
  public Set<String> listFiles() {
    return Set.copyOf(snapshot.fileNames());
  }

  @Override
  public @Nullable Message getFileMeta(String fileName) {
    return null;
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public void close() {}
}
