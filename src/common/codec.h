// The binary encoding of wire messages, disk metadata and etcd values.
//
// An aggregate is its fields in declaration order, so changing a struct changes a format. Integers,
// enumerations and durations are fixed-width little-endian. Strings, buffers and vectors have a
// 32-bit length prefix; an optional has a one-byte prefix. The decoder rejects a value whose
// `is_valid()` method returns false. It does not check the range of an enumeration.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"

namespace ldfs {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept FixedWidth = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;

// Writes values to a sink that has `append(std::string_view)`, such as std::string. A sink that
// also has `append(BufferView)` receives buffers as views and can avoid copying them.
template <typename Sink>
class Encoder {
 public:
  explicit Encoder(Sink& sink) : sink_(sink) {}

  template <typename T>
  void write(const T& value) {
    if constexpr (FixedWidth<T>) {
      sink_.append(std::string_view(reinterpret_cast<const char*>(&value), sizeof(value)));
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  void write(const std::string& text) {
    write(static_cast<uint32_t>(text.size()));
    sink_.append(std::string_view(text));
  }

  void write(const Buffer& buffer) { write_buffer(buffer); }
  void write(const BufferView& buffer) { write_buffer(buffer); }

  template <typename T>
  void write(const std::vector<T>& elements) {
    write(static_cast<uint32_t>(elements.size()));
    for (const T& element : elements) write(element);
  }

  template <typename T, size_t kSize>
  void write(const std::array<T, kSize>& elements) {
    for (const T& element : elements) write(element);
  }

  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }

 private:
  void write_buffer(const auto& buffer) {
    write(static_cast<uint32_t>(buffer.size()));
    if constexpr (requires { sink_.append(BufferView()); }) {
      sink_.append(BufferView(buffer));
    } else {
      sink_.append(buffer.view());
    }
  }

  Sink& sink_;
};

// Reads values from untrusted bytes, with memory use proportional to the input's size. Each method
// returns false on malformed input. Decoded buffers are slices of the input.
class Decoder {
 public:
  explicit Decoder(Buffer input) : input_(std::move(input)) {}

  size_t get_remaining_size() const { return input_.size() - offset_; }

  template <typename T>
  [[nodiscard]] bool read(T& value) {
    if constexpr (FixedWidth<T>) {
      if (get_remaining_size() < sizeof(value)) return false;
      std::memcpy(&value, input_.data() + offset_, sizeof(value));
      offset_ += sizeof(value);
      return true;
    } else {
      bool is_decoded = true;
      boost::pfr::for_each_field(value,
                                 [&](auto& field) { is_decoded = is_decoded && read(field); });
      if constexpr (requires { value.is_valid(); }) return is_decoded && value.is_valid();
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
    Buffer buffer;
    if (!read(buffer)) return false;
    text = buffer.view();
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
    return std::ranges::all_of(elements, [this](T& element) { return read(element); });
  }

  template <typename T>
  [[nodiscard]] bool read(std::optional<T>& value) {
    bool has_value = false;
    value.reset();
    return read(has_value) && (!has_value || read(value.emplace()));
  }

 private:
  bool read_length(uint32_t& length) { return read(length) && length <= get_remaining_size(); }

  Buffer input_;
  size_t offset_ = 0;
};

template <typename T>
std::string encode(const T& value) {
  std::string bytes;
  Encoder(bytes).write(value);
  return bytes;
}

// Fails with EBADMSG unless `input` is exactly one valid T.
template <typename T>
StatusOr<T> decode(const Buffer& input) {
  Decoder decoder(input);
  T value{};
  if (!decoder.read(value) || decoder.get_remaining_size() != 0) {
    return make_error(EBADMSG, "malformed encoding at byte {} of {}",
                      input.size() - decoder.get_remaining_size(), input.size());
  }
  return value;
}

template <typename T>
StatusOr<T> decode(std::string_view input) {
  return decode<T>(Buffer::copy_from(input));
}

}  // namespace ldfs
