//! What validators require of the OpenAPI document, and utoipa does not see to.

#[test]
fn every_response_is_described() {
    let document = serde_json::to_value(poletop_operator::openapi()).unwrap();
    let members = |of: &serde_json::Value| of.as_object().unwrap().clone();
    for (path, operations) in members(&document["paths"]) {
        for (status, response) in members(&operations).values().flat_map(|operation| members(&operation["responses"])) {
            assert!(response["description"].as_str().is_some_and(|text| !text.is_empty()), "{status} of {path}");
        }
    }
}
