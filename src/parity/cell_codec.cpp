#include "parity/cell_codec.h"

#include <isa-l/erasure_code.h>

#include "protocol/code_table.h"

namespace ldfs {
namespace {

constexpr size_t kMaxDataCellCount = kDataCellCounts.back();
constexpr size_t kTableBytesPerCoefficient = 32;

using Matrix = std::array<unsigned char, kMaxCellCount * kMaxDataCellCount>;

// Sets each target to the sum of the sources, weighted by its row of `coefficients`.
void combine_cells(Matrix coefficients, std::span<const SourceCell> sources,
                   std::span<const TargetCell> targets, size_t size) {
  const auto source_count = static_cast<int>(sources.size());
  const auto target_count = static_cast<int>(targets.size());
  std::array<unsigned char, kTableBytesPerCoefficient * kMaxDataCellCount * kParityCellCount>
      tables{};
  ec_init_tables(source_count, target_count, coefficients.data(), tables.data());
  std::array<unsigned char*, kMaxDataCellCount> inputs{};
  std::array<unsigned char*, kParityCellCount> outputs{};
  // ISA-L takes mutable pointers, but only reads the sources.
  for (size_t index = 0; index < sources.size(); ++index)
    inputs.at(index) = reinterpret_cast<unsigned char*>(const_cast<char*>(sources[index].bytes));
  for (size_t index = 0; index < targets.size(); ++index)
    outputs.at(index) = reinterpret_cast<unsigned char*>(targets[index].bytes);
  ec_encode_data(static_cast<int>(size), source_count, target_count, tables.data(), inputs.data(),
                 outputs.data());
}

// Returns the rows of the generator matrix for `cells`.
Matrix select_rows(const Matrix& generator, size_t width, auto cells) {
  Matrix rows{};
  for (size_t row = 0; row < cells.size(); ++row)
    std::copy_n(&generator.at(cells[row].index * width), width, &rows.at(row * width));
  return rows;
}

// Returns a row for each target, which has a factor for each source. It must not call ISA-L's
// gf_mul(): in libldfs.so, that name is another function of the static libcrypto.
Matrix compute_coefficients(std::span<const SourceCell> sources,
                            std::span<const TargetCell> targets) {
  const size_t width = sources.size();
  Matrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(width + kParityCellCount),
                        static_cast<int>(width));
  Matrix inverse{};
  LDFS_CHECK(gf_invert_matrix(select_rows(generator, width, sources).data(), inverse.data(),
                              static_cast<int>(width)) == 0,
             "the source cells are not distinct");
  Matrix product{};
  std::array<SourceCell, kMaxDataCellCount> inverse_rows;
  std::array<TargetCell, kParityCellCount> product_rows;
  for (size_t row = 0; row < width; ++row)
    inverse_rows.at(row).bytes = reinterpret_cast<const char*>(&inverse.at(row * width));
  for (size_t row = 0; row < targets.size(); ++row)
    product_rows.at(row).bytes = reinterpret_cast<char*>(&product.at(row * width));
  combine_cells(select_rows(generator, width, targets), std::span(inverse_rows).first(width),
                std::span(product_rows).first(targets.size()), width);
  return product;
}

}  // namespace

void compute_cells(std::span<const SourceCell> sources, std::span<const TargetCell> targets,
                   size_t size) {
  LDFS_CHECK(find_code_id(sources.size()) && targets.size() <= kParityCellCount,
             "source_count={} target_count={}", sources.size(), targets.size());
  combine_cells(compute_coefficients(sources, targets), sources, targets, size);
}

}  // namespace ldfs
