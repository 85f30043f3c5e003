// Blocking access to the small files of a deployment: configuration, secrets and certificates.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "picket/result.h"

namespace picket {

inline constexpr size_t kMaxSmallFileBytes = size_t{16} << 20;
inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kSecretFileMode = 0600;

// Describes errno after `action` (such as "open") failed for `path`. The code is always
// kIoError: kNotFound would tell a script that an object is absent.
Status make_file_error(std::string_view action, const std::string& path);

Result<std::string> read_small_file(const std::string& path, size_t max_bytes = kMaxSmallFileBytes);

// Returns the content without surrounding white space. Fails if the file is empty, or if users
// outside its owner and group have access to it.
Result<std::string> read_secret_file(const std::string& path);

// Replaces the file atomically. With kSecretFileMode it is also synced, because a secret cannot be
// generated again.
Status write_small_file(const std::string& path, std::string_view content, mode_t mode);

// Writes all of `bytes`. `path` names the file in a failure.
Status write_fully(int descriptor, std::string_view bytes, const std::string& path);

}  // namespace picket
