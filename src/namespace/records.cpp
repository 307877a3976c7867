#include "namespace/records.h"

#include <protozero/exception.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <type_traits>

namespace ldfs {
namespace {

// Calls `visit(field number, member)` for each field of `record`. The numbers are the format.
template <typename Record, typename Visitor>
void visit_fields(Record& record, Visitor visit) {
  using Type = std::remove_const_t<Record>;
  if constexpr (std::is_same_v<Type, EntryRecord>) {
    visit(1, record.inode);
    visit(2, record.file_type);
  } else if constexpr (std::is_same_v<Type, InodeRecord>) {
    auto& attributes = record.attributes;
    visit(1, attributes.mode);
    visit(2, attributes.uid);
    visit(3, attributes.gid);
    visit(4, attributes.access_time);
    visit(5, attributes.modification_time);
    visit(6, attributes.change_time);
    visit(7, attributes.modification_update_time);
    visit(8, attributes.layout.stripe_size);
    visit(9, attributes.layout.group_count);
    visit(10, attributes.layout.has_stripe_bound);
    visit(11, record.first_link.parent);
    visit(12, record.first_link.name);
    visit(13, attributes.link_target);
    visit(14, record.has_pending_removal);
    visit(15, attributes.extra_link_count);
    visit(16, record.extended_attribute_bytes);
    visit(17, record.entry_revision);
    visit(20, attributes.access_acl);
    visit(21, attributes.default_acl);
  } else if constexpr (std::is_same_v<Type, DirectoryTimes>) {
    visit(1, record.modification_time);
    visit(2, record.change_time);
  } else if constexpr (std::is_same_v<Type, SessionRecord>) {
    visit(1, record.low_water_mark);
    visit(2, record.end_number);
  } else if constexpr (std::is_same_v<Type, StoredResult>) {
    visit(1, record.request_number);
    visit(2, record.error_number);
    visit(3, record.body);
  } else if constexpr (std::is_same_v<Type, NamespaceCounters>) {
    visit(1, record.next_inode);
    visit(2, record.entry_count);
    visit(3, record.byte_count);
  } else if constexpr (std::is_same_v<Type, AccountRecord>) {
    visit(1, record.kind);
    visit(2, record.uid);
    visit(3, record.parent);
    visit(4, record.usage.byte_count);
    visit(5, record.usage.file_count);
    visit(6, record.usage.directory_count);
    visit(7, record.unlinked_file_count);
    visit(8, record.limits.byte_limit);
    visit(9, record.limits.file_limit);
    visit(10, record.group_runs);
  } else if constexpr (std::is_same_v<Type, EncodingRecord>) {
    visit(1, record.generation);
    visit(2, record.has_writer);
    visit(3, record.is_clean);
    visit(4, record.open_time);
    visit(5, record.shadows);
  } else if constexpr (std::is_same_v<Type, NumberRecord>) {
    visit(1, record.number);
  } else {
    static_assert(std::is_same_v<Type, NumberList>);
    visit(1, record);
  }
}

template <typename Field>
void write_field(protozero::pbf_writer& writer, uint32_t number, const Field& field) {
  if (field == Field{}) return;
  if constexpr (std::is_same_v<Field, Duration>) {
    writer.add_sfixed64(number, field.count());
  } else if constexpr (std::is_same_v<Field, std::string>) {
    writer.add_bytes(number, field);
  } else if constexpr (std::is_same_v<Field, NumberList>) {
    writer.add_packed_uint64(number, field.begin(), field.end());
  } else {
    writer.add_uint64(number, static_cast<uint64_t>(field));
  }
}

// Returns false if the current field of `reader` has another wire type.
template <typename Field>
bool read_field(protozero::pbf_reader& reader, Field& field) {
  using enum protozero::pbf_wire_type;
  if constexpr (std::is_same_v<Field, Duration>) {
    if (!reader.has_wire_type(fixed64)) return false;
    field = Duration(reader.get_sfixed64());
  } else if constexpr (std::is_same_v<Field, std::string>) {
    if (!reader.has_wire_type(length_delimited)) return false;
    field = reader.get_bytes();
  } else if constexpr (std::is_same_v<Field, NumberList>) {
    if (!reader.has_wire_type(length_delimited)) return false;
    for (const uint64_t element : reader.get_packed_uint64()) field.push_back(element);
  } else {
    if (!reader.has_wire_type(varint)) return false;
    field = static_cast<Field>(reader.get_uint64());
  }
  return true;
}

}  // namespace

template <typename Record>
std::string encode_record(const Record& record) {
  // Enough for all fields but the strings, so that the value is allocated once.
  constexpr size_t kFixedFieldBytes = 80;
  std::string value;
  if constexpr (std::is_same_v<Record, InodeRecord>) {
    value.reserve(kFixedFieldBytes + record.first_link.name.size());
  }
  protozero::pbf_writer writer(value);
  visit_fields(record,
               [&](uint32_t number, const auto& field) { write_field(writer, number, field); });
  return value;
}

// An unknown field is an error, because a rewrite of the record would drop it.
template <typename Record>
StatusOr<Record> decode_record(std::string_view key, std::string_view value) {
  Record record{};
  if constexpr (std::is_same_v<Record, InodeRecord>) {
    record.attributes.layout = {.inode = parse_key_number(key), .stripe_size = 0};
  }
  bool is_valid = true;
  try {
    for (protozero::pbf_reader reader(value.data(), value.size()); is_valid && reader.next();) {
      is_valid = false;
      visit_fields(record, [&, tag = reader.tag()](uint32_t number, auto& field) {
        if (number == tag) is_valid = read_field(reader, field);
      });
    }
  } catch (const protozero::exception&) {
    is_valid = false;
  }
  if (is_valid) return record;
  return make_error(EIO, "the value of namespace key {:?} has an unknown format", key);
}

template std::string encode_record(const EntryRecord&);
template std::string encode_record(const InodeRecord&);
template std::string encode_record(const DirectoryTimes&);
template std::string encode_record(const SessionRecord&);
template std::string encode_record(const StoredResult&);
template std::string encode_record(const NamespaceCounters&);
template std::string encode_record(const AccountRecord&);
template std::string encode_record(const EncodingRecord&);
template std::string encode_record(const NumberRecord&);
template std::string encode_record(const NumberList&);
template StatusOr<EntryRecord> decode_record(std::string_view, std::string_view);
template StatusOr<InodeRecord> decode_record(std::string_view, std::string_view);
template StatusOr<DirectoryTimes> decode_record(std::string_view, std::string_view);
template StatusOr<SessionRecord> decode_record(std::string_view, std::string_view);
template StatusOr<StoredResult> decode_record(std::string_view, std::string_view);
template StatusOr<NamespaceCounters> decode_record(std::string_view, std::string_view);
template StatusOr<AccountRecord> decode_record(std::string_view, std::string_view);
template StatusOr<EncodingRecord> decode_record(std::string_view, std::string_view);
template StatusOr<NumberRecord> decode_record(std::string_view, std::string_view);
template StatusOr<NumberList> decode_record(std::string_view, std::string_view);

}  // namespace ldfs
