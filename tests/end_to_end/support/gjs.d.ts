// The modules that gjs provides. They have no types of their own.
declare module "gi://*";
declare module "system";
