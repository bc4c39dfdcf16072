# Tests that changed when weights came to be known by their tensors

[The decision](../decisions/weights-as-loaded.md) deleted the code that looked at a model's files. The old tests are at 694d3396, in `crates/python/tests`.
Most of them asked one thing: that an engine which may have loaded other bytes does not pass for one that did not. No file is read now, so that promise has one test for all of them.

## Deleted

| Tests | Their promise | Successor, in `test_weights.py` unless named |
|---|---|---|
| `test_weights.py`: each `test_files_that_...` and `test_files_of_...` and `test_files_are_compared_...`, the three of mounts, `test_with_no_inotify_to_spare_...`, `test_an_engine_begins_to_start_...`. `test_vllm_connector.py`: the three `test_files_that_change_...`, `test_engines_differ_if_their_disks_fail_...`. `test_lmcache.py`: `test_an_engine_notes_its_files_...`. `test_plugins.py`: `test_each_vllm_worker_sees_...` | Files that change around the loading do not pass for others | `test_files_speak_only_by_what_was_loaded_from_them`, and `check-vllm identity mounts`. One of the old ones was an expected failure. Such an engine used to be unknown, and now shares with those that loaded the same bytes |
| All 38 in `test_weights_from_a_hub.py` (four were expected failures), the tests of a hub in `test_weights.py`, `test_engines_differ_in_the_commit_...`, `engines/check_hub.py` and `check-vllm hub` | An edited cache or a moved branch is not the commit; hosts that hold other files but load the same agree | The same, and `test_equal_weights_are_the_same_wherever_they_came_from` |
| Among those, `test_a_models_code_that_was_edited_...`; `test_whatever_says_how_the_weights_are_used_...`, `test_a_file_that_is_renamed_...` | Code, configuration and quantization count | `test_a_models_own_code_counts_by_the_copy_that_runs`, `test_names_shapes_types_ties_classes_and_configurations_count`, `check_digest.py`. For files beside the model's configuration: `test_engines_differ_in_how_their_files_have_media_processed`, the holder "a part's configuration" and `test_code_that_is_not_the_engines_...` |
| Among those, the two of an adapter on a hub, `test_a_model_from_modelscope_...`; `test_an_adapter_that_has_yet_to_be_downloaded_...` | An edited or namesake adapter is not the hub's, and a download gives no warning | `test_vllm_connector.py`: `test_an_adapter_on_a_hub_is_seen_before_a_worker_loads_it`, `..._from_modelscope_...`, `..._whose_files_come_after_it_was_added_...` |
| `test_engines_differ_in_the_weights_that_one_path_held` | One weight counts | `test_one_weight_anywhere_tells_two_models_apart` |
| `test_a_trainers_checkpoints_are_not_read_...`, `test_engines_agree_whatever_else_lies_beside_...` | Other files do no harm | `test_equal_weights_are_the_same_wherever_they_came_from` |
| `test_weights_that_no_file_shows_...`, `test_engines_whose_weights_are_unknown_agree_only_by_a_tag`, `test_weights_that_the_plugin_did_not_see_...`, `test_an_engine_that_has_its_weights_from_those_that_it_joined_...` | Unknown weights need a tag | `test_weights_that_cannot_be_read_...`, `test_a_loader_that_shows_only_the_draft_...`, `test_an_engine_that_has_its_weights_from_those_that_it_joined_equals_none`, `check-vllm unknown`. An object store's weights, and a second model's, are now read |
| `test_a_tag_does_not_hide_that_the_files_differ` | The same | `test_a_tag_does_not_hide_that_readable_tensors_differ`. For data-parallel engines, `test_an_expert_of_another_data_parallel_engine_counts_whatever_a_tag_says` |
| `test_files_are_followed_no_longer_...`, `test_no_thread_or_descriptor_follows_...` | Nothing leaks | `test_a_model_is_not_kept_alive`. There is no thread or descriptor |
| `test_plugins.py`: the tests of SGLang's files. `test_sglang.py`: `test_an_adapter_from_a_hub_...`, `test_an_engine_whose_plugin_did_not_see_...` | SGLang's adapters and scales count, and other engines are left alone | `test_sglang.py`: `test_engines_with_another_configuration_adapter_or_scale_...`, the case "no plugin". Both tests of `test_plugins.py`, and `test_a_vllm_that_does_not_use_lanebreak_is_left_alone` |

## Changed

| Test | Change | Why |
|---|---|---|
| `test_engines_differ_by_name_in_each_setting_...`, `test_engines_have_one_name_only_if_...` | They no longer demand that `code_revision` and `load_format` part engines | The code and the tensors that those chose are hashed |
| `test_only_engines_whose_settings_give_the_same_kv_...`, `test_only_engines_that_lay_a_page_out_alike_...`, `check_sglang.py` | Nor do SGLang's served name, paths, revision and `load_format` | The same. They now demand that another path shares |
| `test_requests_share_only_with_the_same_adapter_and_salt_...` | It no longer demands that a plain request keeps its salt unchanged | Every salt holds the weights. It still demands that all differ |
| `test_engines_with_other_weights_at_one_path_...`, `test_engines_whose_weights_are_unknown_share_only_by_a_tag` | They load tensors instead of writing files. A hub's branch is no longer a case of unknown weights | It is read like any other source |
| `test_vllm_parts.py` | Speculation is given by its method, and there are cases for vLLM 0.35's groups | vLLM removed `uses_draft_kv_cache` |
| `test_tagged_data_parallel_engines_agree_though_each_holds_other_experts` | Replaced by `test_data_parallel_engines_agree_with_no_tag_however_they_spread_their_experts` | It demanded that a tag hide other experts. The case of unknown experts is now that of elastic engines |
| `test_a_models_own_code_counts_by_the_copy_that_runs`; the stand-ins for models, also in `check_sglang.py` | That test gives a tag, and the stand-ins claim to be the engine's classes | Other code is unknown without a tag. The test still demands that other code differs |
| `engines/spoiler.py` | Its class has "Lanebreak" in its name | The guide has always asked that of a subclass. It used to pass because `vllm/_start.py` put the word into the settings |
