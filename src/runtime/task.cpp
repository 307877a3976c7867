#include "runtime/task.h"

namespace ldfs {
namespace {

using HandleList = std::list<std::coroutine_handle<>>;

// An eagerly started coroutine that is listed in `handles` for as long as its frame exists.
struct ListedCoroutine {
  class promise_type {
   public:
    promise_type(HandleList& handles, Task<>& /*task*/)
        : handles_(handles),
          position_(handles.insert(handles.end(),
                                   std::coroutine_handle<promise_type>::from_promise(*this))) {}
    promise_type(const promise_type&) = delete;
    promise_type& operator=(const promise_type&) = delete;
    ~promise_type() { handles_.erase(position_); }

    ListedCoroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

   private:
    HandleList& handles_;
    HandleList::iterator position_;
  };
};

ListedCoroutine run_listed(HandleList& /*handles*/, Task<> task) { co_await task; }

}  // namespace

void TaskGroup::spawn(Task<> task) { run_listed(handles_, std::move(task)); }

void TaskGroup::cancel_all() {
  while (!handles_.empty()) {
    const std::coroutine_handle<> handle = handles_.back();
    handle.destroy();
  }
}

}  // namespace ldfs
