// The handlers of the S3 operations. The router has checked the signature, the route's rights,
// and that every header and parameter is supported. Each throws S3Error.
#pragma once

#include "gateway/protocol/xml.h"
#include "gateway/server/exchange.h"

namespace picket::gateway {

// access_operations.cc
Task<> get_bucket_policy(Exchange& exchange);
Task<> put_bucket_policy(Exchange& exchange);
Task<> delete_bucket_policy(Exchange& exchange);
Task<> get_public_access_block(Exchange& exchange);
Task<> put_public_access_block(Exchange& exchange);
Task<> delete_public_access_block(Exchange& exchange);
Task<> get_ownership_controls(Exchange& exchange);
Task<> put_ownership_controls(Exchange& exchange);
Task<> delete_ownership_controls(Exchange& exchange);
Task<> get_bucket_policy_status(Exchange& exchange);
Task<> get_bucket_acl(Exchange& exchange);
Task<> get_object_acl(Exchange& exchange);
Task<> put_acl(Exchange& exchange);  // Of a bucket or an object.

// attribute_query.cc
Task<> get_object_attributes(Exchange& exchange);

// bucket_operations.cc
Task<> list_buckets(Exchange& exchange);
Task<> create_bucket(Exchange& exchange);
Task<> head_bucket(Exchange& exchange);
Task<> delete_bucket(Exchange& exchange);
Task<> get_bucket_location(Exchange& exchange);
Task<> get_bucket_versioning(Exchange& exchange);
Task<> put_bucket_versioning(Exchange& exchange);
Task<> get_bucket_encryption(Exchange& exchange);
Task<> get_object_lock_configuration(Exchange& exchange);

// configuration_operations.cc
Task<> get_bucket_cors(Exchange& exchange);
Task<> put_bucket_cors(Exchange& exchange);
Task<> delete_bucket_cors(Exchange& exchange);
Task<> get_bucket_lifecycle(Exchange& exchange);
Task<> put_bucket_lifecycle(Exchange& exchange);
Task<> delete_bucket_lifecycle(Exchange& exchange);
Task<> get_bucket_tagging(Exchange& exchange);
Task<> put_bucket_tagging(Exchange& exchange);
Task<> delete_bucket_tagging(Exchange& exchange);

// cors_operations.cc
Task<> answer_preflight(Exchange& exchange);
// For any other request that has an Origin header, or whose response a shared cache may keep.
Task<> add_cors_headers(Exchange& exchange);

// list_operations.cc
Task<> list_objects(Exchange& exchange);
Task<> list_objects_v2(Exchange& exchange);
Task<> list_object_versions(Exchange& exchange);
Task<> list_multipart_uploads(Exchange& exchange);

// notification_operations.cc
Task<> get_bucket_notification(Exchange& exchange);
Task<> put_bucket_notification(Exchange& exchange);

// read_operations.cc
Task<> get_object(Exchange& exchange);  // Also for HEAD.

// tagging_operations.cc
Task<> get_object_tagging(Exchange& exchange);
Task<> put_object_tagging(Exchange& exchange);
Task<> delete_object_tagging(Exchange& exchange);

// write_operations.cc
Task<> put_object(Exchange& exchange);
Task<> copy_object(Exchange& exchange);

// delete_operations.cc
Task<> delete_object(Exchange& exchange);
Task<> delete_objects(Exchange& exchange);

// form_upload.cc. It authenticates the request itself, from the form.
Task<> post_object(Exchange& exchange);

// multipart_operations.cc
Task<> create_multipart_upload(Exchange& exchange);
Task<> upload_part(Exchange& exchange);
Task<> upload_part_copy(Exchange& exchange);
Task<> list_parts(Exchange& exchange);
Task<> complete_multipart_upload(Exchange& exchange);
Task<> abort_multipart_upload(Exchange& exchange);

// Helpers that several of those files share.

// These throw unless the request's bucket, or the requested version of its object, exists.
Task<> require_bucket(Exchange& exchange);
Task<ObjectInfo> require_object(Exchange& exchange);
// Objects have no individual owners.
void add_owner_element(const Exchange& exchange, XmlWriter& document, std::string_view name);
// The URL of the request's bucket and key.
std::string get_object_url(const Exchange& exchange);
// The value of the parameter `name`, cut to S3's page size.
uint32_t get_page_limit(const FieldList& query, std::string_view name);
// Throws S3Error unless the parameter is absent or from 1 to 10,000.
std::optional<uint32_t> find_part_number(const FieldList& query);

}  // namespace picket::gateway
