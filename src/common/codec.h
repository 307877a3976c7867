// The binary encodings of wire messages, disk metadata and etcd values.
//
// An aggregate is its fields in declaration order. Integers, enumerations and durations are
// fixed-width little-endian. Strings, buffers and vectors have a 32-bit length prefix; an optional
// has a one-byte prefix. The decoder rejects a value whose `is_valid()` method returns false. It
// does not check the range of an enumeration.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"

namespace ldfs {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept FixedWidth = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;

// The encoding of an array of these equals its memory. The decoder must check each bool.
template <typename T>
concept CopiedInBulk = FixedWidth<T> && !std::is_same_v<T, bool>;

enum class Format : uint8_t {
  // Any change of a struct changes the format.
  kStored,
  // A struct can gain fields at its end, unless it declares `kHasFixedLayout`. It has a 32-bit size
  // prefix, except at the top level of a message. The decoder skips unknown fields, and missing
  // ones keep their default values.
  kWire,
};

template <typename T>
concept HasFixedLayout = T::kHasFixedLayout;

// A struct with the member `received_layout` of this type encodes to exactly the bytes from which
// it was decoded, whichever release wrote them. So a signature over it stays valid when it is
// forwarded. The member is not a field of the wire format, and the other members that are structs
// need a fixed layout.
struct ReceivedLayout {
  uint8_t missing_field_count = 0;
  std::string unknown_fields;

  bool operator==(const ReceivedLayout&) const = default;
};

template <typename T>
concept KeepsReceivedLayout = std::is_same_v<decltype(T::received_layout), ReceivedLayout>;

// Bytes in Format::kWire. The type selects the overload of decode().
class MessageBody : public Buffer {
 public:
  MessageBody() = default;
  explicit MessageBody(Buffer bytes) : Buffer(std::move(bytes)) {}
};

// Writes values to a sink that has std::string's `append(std::string_view)`, `data()` and `size()`.
// A sink that also has `append(BufferView)` receives buffers as views and need not copy them.
template <typename Sink, Format kFormat = Format::kStored>
class Encoder {
 public:
  explicit Encoder(Sink& sink) : sink_(sink) {}

  // Writes a struct without a size prefix.
  template <typename T>
  void write_fields(const T& value) {
    if constexpr (kFormat == Format::kWire && KeepsReceivedLayout<T>) {
      int remaining_count =
          int{boost::pfr::tuple_size_v<T>} - 1 - value.received_layout.missing_field_count;
      boost::pfr::for_each_field(value, [&]<typename Field>(const Field& field) {
        if constexpr (!std::is_same_v<Field, ReceivedLayout>) {
          if (remaining_count-- > 0) this->write(field);
        }
      });
      sink_.append(std::string_view(value.received_layout.unknown_fields));
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  template <typename T>
  void write(const T& value) {
    if constexpr (FixedWidth<T>) {
      write_bytes(value);
    } else if constexpr (kFormat == Format::kStored || HasFixedLayout<T>) {
      write_fields(value);
    } else {
      const size_t prefix_offset = sink_.size();
      write(uint32_t{0});
      const size_t begin = get_position();
      write_fields(value);
      const auto size = static_cast<uint32_t>(get_position() - begin);
      std::memcpy(sink_.data() + prefix_offset, &size, sizeof(size));
    }
  }

  void write(const std::string& text) {
    write(static_cast<uint32_t>(text.size()));
    sink_.append(std::string_view(text));
  }

  void write(const Buffer& buffer) { write_buffer(buffer); }
  void write(const BufferView& buffer) { write_buffer(buffer); }
  void write(const ScatteredView& view) {
    write(static_cast<uint32_t>(view.size()));
    for (const BufferView& part : view.get_parts()) write_contents(part);
  }

  template <typename T>
  void write(const std::vector<T>& elements) {
    write(static_cast<uint32_t>(elements.size()));
    for (const T& element : elements) write(element);
  }

  template <typename T, size_t kSize>
  void write(const std::array<T, kSize>& elements) {
    if constexpr (CopiedInBulk<T>) {
      write_bytes(elements);
    } else {
      for (const T& element : elements) write(element);
    }
  }

  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }

 private:
  void write_bytes(const auto& value) {
    sink_.append(std::string_view(reinterpret_cast<const char*>(&value), sizeof(value)));
  }

  void write_buffer(const auto& buffer) {
    write(static_cast<uint32_t>(buffer.size()));
    write_contents(buffer);
  }

  void write_contents(const auto& buffer) {
    if constexpr (requires { sink_.append(BufferView()); }) {
      const size_t end_position = get_position() + buffer.size();
      sink_.append(BufferView(buffer));
      referenced_size_ = end_position - sink_.size();
    } else {
      sink_.append(buffer.view());
    }
  }

  size_t get_position() const { return sink_.size() + referenced_size_; }

  Sink& sink_;
  size_t referenced_size_ = 0;  // Of the buffers that the sink has not copied.
};

// Reads values from untrusted bytes, with memory use proportional to the input's size. Each method
// returns false on malformed input. Decoded buffers are slices of the input.
template <Format kFormat = Format::kStored>
class Decoder {
 public:
  explicit Decoder(Buffer input) : input_(std::move(input)), end_offset_(input_.size()) {}

  size_t get_remaining_size() const { return end_offset_ - offset_; }

  // Reads a struct that has no size prefix. One that can gain fields takes all remaining bytes.
  template <typename T>
  [[nodiscard]] bool read_fields(T& value) {
    constexpr bool kIsExtensible = kFormat == Format::kWire && !HasFixedLayout<T>;
    bool is_decoded = true;
    uint8_t missing_field_count = 0;
    boost::pfr::for_each_field(value, [&]<typename Field>(Field& field) {
      if constexpr (!kIsExtensible) {
        is_decoded = is_decoded && this->read(field);
      } else if constexpr (!std::is_same_v<Field, ReceivedLayout>) {
        if (get_remaining_size() == 0) {
          ++missing_field_count;
          missing_bytes_ += sizeof(Field);
        } else {
          is_decoded = is_decoded && this->read(field);
        }
      }
    });
    if (!is_decoded) return false;
    if constexpr (kIsExtensible) {
      if (missing_bytes_ > (kMaxMissingBytesFactor * input_.size()) + kExtraMissingBytes)
        return false;
      if constexpr (KeepsReceivedLayout<T>) {
        value.received_layout.missing_field_count = missing_field_count;
        value.received_layout.unknown_fields = input_.view().substr(offset_, get_remaining_size());
      }
      offset_ = end_offset_;
    }
    if constexpr (requires { value.is_valid(); }) return value.is_valid();
    return true;
  }

  template <typename T>
  [[nodiscard]] bool read(T& value) {
    if constexpr (FixedWidth<T>) {
      return read_bytes(value);
    } else if constexpr (kFormat == Format::kStored || HasFixedLayout<T>) {
      return read_fields(value);
    } else {
      uint32_t size = 0;
      if (!read_length(size)) return false;
      const size_t outer_end_offset = std::exchange(end_offset_, offset_ + size);
      const bool is_decoded = read_fields(value);
      end_offset_ = outer_end_offset;
      return is_decoded;
    }
  }

  [[nodiscard]] bool read(bool& value) {
    uint8_t byte = 0;
    if (!read(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }

  [[nodiscard]] bool read(Buffer& buffer) {
    uint32_t length = 0;
    if (!read_length(length)) return false;
    buffer = length == 0 ? Buffer() : input_.slice(offset_, length);
    offset_ += length;
    return true;
  }

  [[nodiscard]] bool read(std::string& text) {
    uint32_t length = 0;
    if (!read_length(length)) return false;
    text = input_.view().substr(offset_, length);
    offset_ += length;
    return true;
  }

  template <typename T>
  [[nodiscard]] bool read(std::vector<T>& elements) {
    uint32_t count = 0;
    if (!read_length(count)) return false;
    elements.clear();
    while (elements.size() < count) {
      if (!read(elements.emplace_back())) return false;
    }
    return true;
  }

  template <typename T, size_t kSize>
  [[nodiscard]] bool read(std::array<T, kSize>& elements) {
    if constexpr (CopiedInBulk<T>) {
      return read_bytes(elements);
    } else {
      return std::ranges::all_of(elements, [this](T& element) { return read(element); });
    }
  }

  template <typename T>
  [[nodiscard]] bool read(std::optional<T>& value) {
    bool has_value = false;
    value.reset();
    return read(has_value) && (!has_value || read(value.emplace()));
  }

 private:
  // These limit the memory of missing fields, for which the input has no bytes.
  static constexpr size_t kMaxMissingBytesFactor = 4;
  static constexpr size_t kExtraMissingBytes = 64 * kKiB;

  bool read_bytes(auto& value) {
    if (get_remaining_size() < sizeof(value)) return false;
    std::memcpy(&value, input_.data() + offset_, sizeof(value));
    offset_ += sizeof(value);
    return true;
  }

  bool read_length(uint32_t& length) { return read(length) && length <= get_remaining_size(); }

  Buffer input_;
  size_t offset_ = 0;
  size_t end_offset_;  // Of the innermost struct that has a size prefix, or of the input.
  size_t missing_bytes_ = 0;
};

template <Format kFormat, typename T>
StatusOr<T> decode_input(const Buffer& input) {
  Decoder<kFormat> decoder(input);
  T value{};
  bool is_decoded = false;
  if constexpr (kFormat == Format::kWire) {
    is_decoded = decoder.read_fields(value);
  } else {
    is_decoded = decoder.read(value) && decoder.get_remaining_size() == 0;
  }
  if (!is_decoded) {
    return make_error(EBADMSG, "malformed encoding at byte {} of {}",
                      input.size() - decoder.get_remaining_size(), input.size());
  }
  return value;
}

// Encodes in Format::kStored.
template <typename T>
std::string encode(const T& value) {
  std::string bytes;
  Encoder(bytes).write(value);
  return bytes;
}

// Encodes in Format::kWire.
template <typename Message>
MessageBody encode_message(const Message& message) {
  std::string bytes;
  Encoder<std::string, Format::kWire>(bytes).write_fields(message);
  return MessageBody(Buffer::copy_from(bytes));
}

// Each overload fails with EBADMSG unless `input` is one valid T. Only a message may have further
// bytes.
template <typename T>
StatusOr<T> decode(const MessageBody& input) {
  return decode_input<Format::kWire, T>(input);
}

template <typename T>
StatusOr<T> decode(const Buffer& input) {
  static_assert(!requires { T::kType; }, "a message is decoded from a MessageBody");
  return decode_input<Format::kStored, T>(input);
}

template <typename T>
StatusOr<T> decode(std::string_view input) {
  return decode<T>(Buffer::copy_from(input));
}

}  // namespace ldfs
