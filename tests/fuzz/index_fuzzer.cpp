// The input edits the index pages, directory blocks, applied table and snapshot of a small store.
// Each is stored again with a valid checksum, so that the edits reach the parsers.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/store_fuzzing.h"

namespace ldfs::storage {
namespace {

class MetadataEditor {
 public:
  MetadataEditor(FuzzedStore& fuzzed, FuzzedDataProvider& input) : fuzzed_(fuzzed), input_(input) {}

  void edit_store() {
    GroupSnapshot& group = fuzzed_.snapshot.groups.at(0);
    for (DirectoryBlock& block : group.index.directory) {
      auto descriptors =
          get_checked_value(decode<std::vector<PageDescriptor>>(read_blob(block.blob)));
      for (PageDescriptor& descriptor : descriptors) edit_page(descriptor);
      block.blob = write_blob(edit_bytes(encode(descriptors)));
    }
    for (Blob& blob : group.applied.blobs) blob = write_blob(edit_bytes(read_blob(blob)));
    group.index.updates = {
        {make_damaged_entry({1, {0, 30}, {2, 1}})}, {{{2, 0}, {2, 2}}}, {{{3, 4}}}};
    const Buffer envelope = encode_envelope(edit_bytes(encode(fuzzed_.snapshot)));
    for (const auto& [name, image] : fuzzed_.disk.get_files()) {
      if (name.starts_with("checkpoint")) image->write(0, envelope.view(), Durability::kSynced);
    }
  }

 private:
  std::string edit_bytes(std::string bytes) {
    for (int count = 0; count < 16 && input_.ConsumeBool(); ++count) {
      const auto offset = input_.ConsumeIntegralInRange<size_t>(0, bytes.size());
      const std::string replacement = input_.ConsumeRandomLengthString(32);
      const size_t length =
          input_.ConsumeBool() ? input_.ConsumeIntegral<uint8_t>() : replacement.size();
      bytes.replace(offset, length, replacement);
    }
    return bytes;
  }

  void edit_page(PageDescriptor& descriptor) {
    const std::string bytes = edit_bytes(read_blob(descriptor.blob));
    descriptor.blob = write_blob(bytes);
    if (const auto contents = PageContents::decode_page(Buffer::copy_from(bytes), {{}, kEndKey})) {
      descriptor.usage = compute_page_usage(*contents);
    }
  }

  std::string read_blob(const Blob& blob) const {
    const Chunk& chunk = blob.copies[0].at(0);
    const Buffer bytes =
        fuzzed_.disk.get_files().at(format_segment_name(chunk.segment))->read(0, chunk.get_end());
    return std::string(bytes.view().substr(chunk.offset));
  }

  // Uses the free blocks at the end of the open log segment, which a restarted store never writes.
  Blob write_blob(const std::string& bytes) {
    position_.offset += kBlockSize;
    fuzzed_.write_segment(position_, bytes);
    const std::vector<Chunk> chunks = {{position_.segment, static_cast<uint32_t>(position_.offset),
                                        static_cast<uint32_t>(bytes.size()),
                                        compute_crc32c(bytes)}};
    return {{chunks, chunks}};
  }

  FuzzedStore& fuzzed_;
  FuzzedDataProvider& input_;
  SegmentPosition position_ = fuzzed_.snapshot.replay_position;
};

}  // namespace
}  // namespace ldfs::storage

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  ldfs::FuzzedStore fuzzed;
  ldfs::storage::MetadataEditor(fuzzed, input).edit_store();
  fuzzed.recover_and_use();
  return 0;
}
