// What each kind of request changes, and which later changes it must not follow.
#pragma once

#include <algorithm>
#include <span>

#include "namespace/change_order.h"
#include "protocol/usage_messages.h"

namespace ldfs {

// Returns the inode of the first inode record that `view` has written, or 0.
inline InodeId find_written_inode(const NamespaceView& view) {
  const auto found = view.get_writes().lower_bound(make_key(KeyKind::kInode, 0));
  const bool is_inode = found != view.get_writes().end() &&
                        static_cast<KeyKind>(found->first.front()) == KeyKind::kInode;
  return is_inode ? parse_key_number(found->first) : 0;
}

// `request` has resolved `names`, and has produced `reply` and the writes of `view`.
template <typename Request>
StatusOr<ChangeFootprint> compute_footprint(const NamespaceView& view,
                                            std::span<const EntryName> names,
                                            [[maybe_unused]] const Request& request,
                                            [[maybe_unused]] const typename Request::Reply& reply) {
  if (!requires { request.id; } && !std::is_same_v<Request, MarkModifiedRequest>)
    return ChangeFootprint{};
  if constexpr (requires { reply.is_applied; }) {
    if (!reply.is_applied) return ChangeFootprint{};
  }
  StatusOr<std::vector<ChangeSubject>> subjects = list_written_subjects(view);
  LDFS_RETURN_IF_ERROR(subjects.status());
  ChangeFootprint footprint{*std::move(subjects)};
  if constexpr (std::is_same_v<Request, OpenRequest>) {
    if (!reply.is_created) return footprint;  // A late open of an existing file replaces nothing.
  }
  std::vector<ChangeSubject>& dependencies = footprint.dependencies;
  for (const EntryName& name : names) {
    const ChangeSubject subject = make_name_subject(name);
    const bool is_operand =
        &name == &names.back() || std::ranges::count(footprint.changed, subject) != 0;
    (is_operand ? dependencies : footprint.path_dependencies).push_back(subject);
  }
  const auto replace_subject = [&](ChangeSubject subject) {
    footprint.changed.push_back(subject);
    dependencies.push_back(subject);
  };
  if (std::is_same_v<Request, SetQuotaRequest>) replace_subject(make_quotas_subject());
  if (std::is_same_v<Request, SetAttributesRequest> ||
      std::is_same_v<Request, SetExtendedAttributeRequest>) {
    replace_subject(make_attributes_subject(find_written_inode(view)));
  }
  if constexpr (std::is_same_v<Request, SetAttributesRequest>) {
    if (const std::optional<TimeChange>& time = request.changes.modification_time;
        time && !time->is_now) {
      dependencies.push_back(make_contents_subject(reply.layout.inode));
    }
  }
  // These two publish their source.
  if constexpr (std::is_same_v<Request, RenameRequest>)
    dependencies.push_back(make_contents_subject(request.expected_source.inode));
  if constexpr (std::is_same_v<Request, LinkEntryRequest>)
    dependencies.push_back(make_contents_subject(reply.attributes.layout.inode));
  return footprint;
}

}  // namespace ldfs
