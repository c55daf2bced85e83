// What the signed-in token may do. A page offers no form, button or link that the API would refuse for its role.

/** @type {string[]} */
let permittedOperations = [];

/** @param {string[]} operationIds @returns {void} */
export function setPermittedOperations(operationIds) {
  permittedOperations = operationIds;
}

/** @param {string} operationId The ID of an operation in the OpenAPI document. @returns {boolean} */
export function isPermitted(operationId) {
  return permittedOperations.includes(operationId);
}
